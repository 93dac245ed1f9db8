# ops-6: one operator's key wrote 2 GB a day into permanent history

## How it showed

One key proposed 16 motions of 50 KB in each cycle, which lapsed at the next cut. Each ballot was kept whole in the council's audit log and in every shard's.

## Cause

Only the number of open motions was bounded, and a motion may lapse at once.

## Fix

Each mover has an allowance of 1 MiB, which comes back over about a day of the schedule. A motion takes its length and 1 KB, and gives them back if it is enacted, so a day's listings cost nothing.
A ballot that would open a motion beyond the allowance gets `TOO_MANY_MOTIONS`, and is kept nowhere. Approving is free, each mover has its own allowance, and a new key has a whole one. So an offender can always be replaced.

## Tests

`TestOneOperatorCannotLitterHistoryWithMotionsThatLapse` is the first case. It printed `one operator adds 2.09 GB a day to every authority's audit logs`, and now passes.
`TestOnlyMotionsThatAreNotEnactedSpendTheirMoversAllowance` counts a whole day, and covers enacted motions and a new key.

## Cost

The snapshots of the council and the shards have seven more numbers. An operator whose motions keep lapsing can propose about a thousand short ones a day.

## The attempt to break it

A second reader looked, by reading, for bytes that the allowance misses: padded, replayed, refused and postponed ballots, approvals of another's motion, refunds, a change or a repair of the schedule, and a restored snapshot. None gets more into history.
Nobody can spend another's allowance, and the SDK marks `TOO_MANY_MOTIONS` as provisional. The allowance did not bound what is remembered of motions tightly enough: see [governance-leftovers-swell-the-list](governance-leftovers-swell-the-list.md).
