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

What versions 1 and 2 have lost was never named, so no fix is possible for a gap that begins there. A replay also has room for only 2^21 payments. The plan says so in both cases.

## Cost

Twelve bytes in a receipt, and in the council's audit log, for each ledger transaction. Past 262,144 of them between two receipts, heavy payers are put off until the next.

## Tests

`TestWhatIsSentAgainAfterARecoveryCountsOnce`, `TestANewPaymentRepaysNoAdvance`, `TestAnAdvanceThatTheIssuerTakesBackIsNotRepaidAgain`, `TestALostPaymentIsNotRefusedForWantOfALostDeposit`. `TestADepositThatVersionTwoHasLostCountsOnce` is expected to fail.
