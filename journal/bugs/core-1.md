# core-1: blocked reservations made an honest history fail every audit

## How it showed

A cycle's lock blocked more than 256 reservations, and the block after the verdict had only batches. Every audit then said `a quorum signed instruction 4, but it is not what follows from council.tape`.

## Cause

The council asked again for the next 256 in every block, even in one with no entry that had an effect. Such a block is in no audit log, so the audit's council issued that instruction later.
The stories missed it because their understudy was given those blocks too.

## Fix

The council asks again only in a block that has a verdict, or has taken one of that ledger's receipts. Each such instruction brings a receipt, so the queue still drains.

A story's understudy now skips a block with no effective entry, as the audit does, and the story fails if such a block says or changes anything.
The simulator has the same check, as the promise `auditable`. Neither found another case in the council, the shards or the ledgers. A ledger notes only the height of such a block.

## Tests

- audit: `TestAHistoryWithManyBlockedReservationsPasses` failed with 257, in the story itself: `*council.Inline acts in block 7, which has no entry with an effect and so is in no audit log`.
- test/hostile: `TestAMarginStormAgainstALockLeavesAHistoryThatPassesItsAudit` is the first case on real processes, and now passes.
- sim: `TestPlantedBugsAreCaught` plants a council that acts in an empty block.

## Cost

Each further 256 blocked reservations wait for one round trip to the ledger. No format changed.

## The attempt to break it

A second reader went through all that the council does at the end of a block, for work that a block with no effective entry could start, and through the queue of blocked reservations, for one that is never asked again. Neither was found.
With the limit of 256 set to one, 299 fresh seeds of the simulator with releases by motion passed, as did the check `auditable` in every other run.
