# lost-payment-refused-in-chain: a lost payment was refused for good if its payee had no advance

The attempt to break [recovery-deposit-counts-twice](recovery-deposit-counts-twice.md)'s fix found it.

## How it showed

A deposit went through two transfers to a buyer, and a recovery lost all three. The first transfer, sent again before the deposit, got a final `SHORTFALL`. So the second could not repay the buyer's advance.

## Cause

A lost payment was put off only if its own payee owed an advance. A plan without deposits named no payments at all.

## Fix

Every payment that the receipts name is put off until it can be made, and plans without deposits name them too.

## Cost

Those plans grow by 12 bytes for each lost payment.

## Tests

`TestALostPaymentIsNotRefusedThoughItsPayeeHasNoAdvance`.
