# signer-takes-extractable-key: the signer accepted a key that can be wrapped out

Found by reading 68e3ceba. On SoftHSM the signer accepted such a key. SoftHSM itself cannot wrap an Ed25519 key (`CKR_KEY_NOT_WRAPPABLE`), so the theft was not shown.

- **Cause.** It refused an extractable key only if that was not sensitive.
- **Fix.** It refuses one unless it is also sensitive and can be wrapped only by a trusted key, as for a backup.
- **Test.** `TestAKeyIsRefusedIfThePINCanWrapItOut`.
