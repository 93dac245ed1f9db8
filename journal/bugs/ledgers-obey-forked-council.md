# ledgers-obey-forked-council: the ledgers took a fork's instructions, though they kept the true head

## How it showed

The seventh hunt let a council on old disks pass a cut-off while the ledgers were paused. They took its instructions before it had heard their heads, so its true disks could not go on.

## Cause

A node that had started without its keepers sent shares to them as soon as they were linked.

## Fix

A node sends no share to another group until a quorum of some keepers has replied in this run, and it has looked for their heads.

## Tests

`TestAForkOfTheCouncilGetsIntoNoWorkerAndNoLedger`.
