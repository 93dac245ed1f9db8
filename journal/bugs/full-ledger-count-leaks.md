# full-ledger-count-leaks: a ledger at its limit told whether an account was empty

## How it showed

The review of 0856bba found it by reading. It was what [an earlier fix](core-quota-tells-what-a-payee-holds.md) left.

## Cause

A payment to an account that has been emptied raises the count of accounts, and at a sharp limit the next transfer's answer showed that.

## Fix

From version 3, each transfer may go past the limit by a margin of its own, of up to 2^21 accounts. The ledger draws it from the salt of its last lock, which no member sees.
One account then changes the chance of a refusal by one in two million. A payer has 8,192 transfers in a cycle, and every cycle changes the count. Even at the very edge of the margin, with the count held still, one refusal would take it about 256 cycles.

A rule that does not depend on the count at all would tell nothing. But it could never give room back when accounts are emptied, so members could use it up for good.

## Tests

`TestALedgerAtItsLimitDoesNotTellWhetherAnAccountWasEmptied` sends the same 1,300 transfers at every count of a margin of 65. No account may change over twice its share of the answers, and another salt must move their limits.
