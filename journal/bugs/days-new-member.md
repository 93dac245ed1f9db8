# days-new-member: with long cycles, a new member's opening balances needed the archive folder

## How it showed

By reading the fix of [days-long-cycles](days-long-cycles.md), and then by a test with four cycles a day and `trade_days` 1.

## Cause

A statement opens with the balances of an earlier cycle. A member who was admitted since has no record there, so the read went back to what would have been its last turn, which was archived.

## Fix

Where any turn may be that old, a ledger also writes down how many members it had in each cycle. A later member held nothing then.

## Tests

ledger: `TestANewMembersOpeningBalancesNeedNoArchivedDay`. Before: `a record of cycle 1 was read, which is archived`.

## Cost

One more look-up in a read of balances, and one small record in each cycle where 64 cycles outlast `trade_days`. Under the default rules none is written. No signed bytes changed.

## The attempt to break it

A second reader admitted a member after 0, 3, 8, 9, 40, 63, 64 and 70 long cycles, in a test that was not kept, and read its balances as of every cycle until 70 later. All were right.
By reading, the count of members is the same after a snapshot is restored, since it is that of the configuration.
