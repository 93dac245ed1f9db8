# recovery-deposit-counts-twice: a lost deposit that was sent again counted beside the issuer's advance

**This bug is open in part.**

## How it showed

The review of 0856bba found it by reading. A recovered ledger lacks a deposit, so the issuer advances the money. The deposit could still be sent again under its own id.

## Cause

The ledger kept no account of its advances, and nothing told a lost transaction from a new one.

## Fix

From version 3, each receipt names the payments since the last. So the council's history has every payment on which a replayed lock can rest. Such a payment, when it is sent again, repays its payee's advance in the same step.
It is not refused while its own funding is still lost, since its payer would then pay anew. [The design](../91-traces.md) has the options.

A first cure, at 6a5e9e5b, let every later credit repay the advance, and so swallowed new payments.

A replay at first had room for only 2^21 payments, since it was one audit record. A long one is now kept in blobs. It also ignored all names if the surviving history ended before version 3. It now uses those that there are.

What versions 1 and 2 have lost was never named, so no fix is possible for those payments. A transaction has no date. The same signed bytes are a lost payment after one history and a new payment after another, and both histories leave the same export and receipts if an equal amount came under another id.
The plan says so, and the audit lists what the issuer must burn.
By reading, one more case follows from it. A `recovery-` burn of such a deposit is [a plain one](lost-take-back-waits-for-good.md). If it is lost too, and the second recovery is from before the first, the new advance stays listed after that burn is made again. No test shows this.

## Cost

Twelve bytes in a receipt, and in the council's audit log, for each ledger transaction. Past 262,144 of them between two receipts, heavy payers are put off until the next.

## Tests

`TestWhatIsSentAgainAfterARecoveryCountsOnce`, `TestANewPaymentRepaysNoAdvance`, `TestAnAdvanceThatTheIssuerTakesBackIsNotRepaidAgain`, `TestALostPaymentIsNotRefusedForWantOfALostDeposit`, `TestALostPaymentCountsOnceAmongMillions`, `TestALongReplayIsRestoredAndNeverFetchedAgain`, `TestWhatIsLostAfterTheSwitchCountsOnceThoughTheExportIsOlder`. `TestADepositThatVersionTwoHasLostCountsOnce` is expected to fail.
