# key-replaced-hides-payment: an id that was paid was answered `KEY_REPLACED`

**Found by.** The review of 0856bba.

**How it showed.** A payment was signed again after a change of key, and made. The present key then sent the old signature, and was refused.

**Cause.** To keep a thief from probing, nodes told nobody what had become of such a row's id.

**Fix.** A caller whose auth token holds under the signer's key in the state machine's own configuration version is told. `GetOrders`, and `Transactions` in the SDK, read a result by its id alone.

**Cost.** One more call in the API. Nothing replicated changed.

**Tests.** `TestThePresentKeyIsToldWhatBecameOfEachID` and `TestOneReplicaCanNeitherHideNorChangeATransactionsResult`.
