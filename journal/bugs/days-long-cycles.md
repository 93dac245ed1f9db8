# days-long-cycles: with long cycles, a statement of today needed the archive folder

## How it showed

By reading, and then by a test with one cycle a day and `trade_days` 1.

## Cause

A member's balances were written down in full every 64 cycles, and otherwise worked out from there. If 64 cycles outlast `trade_days`, those records are archived.

## Fix

A ledger also writes a member's balances down in any cycle whose last such record may be archived by the next day. A read looks for the cycle's own record first.

## Tests

ledger: `TestTodaysBalancesNeedNoArchivedDayHoweverLongTheCycles`. Before: `a record of cycle 1 was read, which is archived`.

## Cost

A read of balances makes one more look-up. Where 64 cycles outlast `trade_days`, most cycles write every member's balances. Under the default rules none does. No signed bytes changed.

## The attempt to break it

By reading, a second reader checked that the rule keeps a day in hand before the retention cut-off, that it depends on nothing but the log, and that an emptied account gets a record and does not fall back on an older one.
A test with a member who was admitted today found [days-new-member](days-new-member.md).
