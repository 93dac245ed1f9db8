# confirmation-under-anothers-id: a sese.025 confirmed a reference whose instruction was failing

The review of 68e3ceba found it.

- **Cause.** `Statement.trade` fell back on the trade id where the member had given no reference. A venue's trade 1001 then confirmed the member's own side 1001.
- **Fix.** `AcctOwnrTxId` has the member's reference or `NONREF`, in every message. The trade id is in `CmonId`. `NONREF` for venues' trades alone would not do, since a counterparty chooses a whole trade's id too.
- **Cost.** A reader that matched whole trades by `AcctOwnrTxId` must read `CmonId`.
- **Test.** `TestOnlyTheMembersOwnReferenceIsGivenAsItsOwn`.
