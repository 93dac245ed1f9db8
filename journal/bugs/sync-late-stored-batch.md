# sync-late-stored-batch: a batch that a worker stored late was never copied to its council process

## How it showed

By reading, and then by test. WORKERS.md says that a worker gives its council process a copy of a batch that is still not ordered after 5 s. It gave none if the batch was not on its disk by then, though it went on to vouch for it.
A Byzantine origin has a say in that: after one bad row its batches are checked before they are stored, and a flood of them makes the check slow. If it had such a batch ordered after the workers had been stopped, the shard would wait for a batch that no running honest process had.

## Cause

The worker took a batch that was missing from its disk for one with a bad row, and struck it off the list of those to copy.

## Fix

A missing batch stays on the list. Only the check that finds a bad row strikes it off.

## Tests

`TestABatchThatIsStoredLateIsStillCopiedToTheCouncilProcess` printed `what the council process has: got [], want [batch]`. `TestABatchThatIsHeldBackOutlivesTheWorkerThatStoredIt` still passes. The flood was not run on real processes.

## Cost

Each turn looks again for the batches that are still being checked, at most 48 for each origin, and for any whose copy on the disk is damaged.

## The attempt to break it

By reading. A batch that is charged and never stored would now be looked for in every turn. The only such batch is one that was checked first and found bad, and that one is marked. Sending it again cannot make it good, since its
header fixes the keys by which it is checked. A failed write stops the node. Nothing was found.
