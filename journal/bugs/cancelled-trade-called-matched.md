# cancelled-trade-called-matched: a sese.023 for a cancelled trade was called matched

Found by the review of 0856bba. A repeat, or a new `TxId` with the old `CmonId`, was answered "accepted, matched".

- **Cause.** The answer came from the side's status, which is matched for good.
- **Fix.** It comes from the same finding as `Find`. A repeat says `Canc`, and a new reference is `TRADE_REPEATED`. Advices also tell of a side's hold and of a request to cancel.
- **Cost.** One more read for a matched side.
- **Test.** `TestGateways/MessagesTellThePresent`, `TestEveryAnswerToAnInstructionIsValid`.
