# replay-changes-answers: a recovered ledger carried out what it had refused, and forgot its burns

## How it showed

The eighth hunt suspected it, the ninth showed the first case on running nodes, and stories showed all four. Each needs a ledger that is recovered with a gap.

- A transfer waited for a lock where the surviving history ends, and was then taken back. The replay carried it out, though its payer may have paid anew.
- A transfer that had been refused was carried out when a copy came again.
- A lost burn could be taken back, or be refused for good, though the issuer had paid the money out.
- A waiting transfer that a deposit had set free was carried out by the replay on top of the issuer's advance for it.

## Cause

Receipts named only the mints and transfers that were carried out. The replay decided the surviving queue afresh, by balances that lack all lost payments. It could not ask the receipts, because its rehearsal did not load them.

## Fix

From version 3, receipts name every answer, and a refusal's tag covers its reason. A recovered ledger repeats that refusal, and treats a lost burn as any lost payment.
After a gap, the queue keeps only what the receipts show to have been carried out, and that repays its advance. The rehearsal and the replay begin by one function.

A lost payment does not pass a later suspension or delisting. Its signer could search for other terms with the same tag, and so pay anybody.

What was answered after the last receipt is in the stated gap. The ledger does nothing about it unless it is sent again.

## Cost

Twelve bytes in a receipt for each burn and refusal too.

## Tests

`TestAReplayCarriesOutNothingThatWasTakenBack`, `TestALostRefusalStands`, `TestALostBurnIsMadeAgainOnce`, `TestAWaitingPaymentRepaysItsAdvanceInTheReplay`.
`TestAPaymentIsPutOffUnlessTheNextReceiptCanNameIt` now wants a burn put off too.

This file also covers the ninth hunt's replay-pays-taken-back-order.
