# days-backlog-archived: after a long halt, a council waited for terms that the shards had archived

## How it showed

On real processes, with cycles of a day. Nine cycles were cut during a halt, and then settled within two seconds, in which the shards archived the first of them. The six running authorities were restarted with their archive folders away.
None was ready two minutes later. Each council was replaying the first cycle, and had no later checkpoint to go to.

A test in simulated time showed a second way. A council that is behind in the backlog is at a block of today, which it never gave up, though the peers had archived the cycle that the block settles.

Both break the promise that no restart or rebuild waits for an archive folder. No data was lost.

## Cause

A council is busy all through a backlog, and put off its checkpoint for up to 32 cycles. With cycles of some hours, that is longer than the shards keep terms in the data folder.

A block's age was taken from the open cycle, and not from the cycle that is being settled.

## Fix

A checkpoint is always taken after a day's last cycle is settled. A council that votes to raise the retention cut-off has then saved a checkpoint which needs none of the terms that will be archived.

An offer of a checkpoint also carries its first day that is not archived, for which the peers' agreement vouches as for the rest. A block that takes long is given up if they have archived the day of the next cycle to be settled, and this node has not.

## Tests

- test/faults: `TestACouncilThatMissedTheEndOfALongHaltWaitsForNoArchiveFolder`. Before the fix it gave up waiting for the six to be ready. It shows only the first way: without the new field of the offer it still passed.
- replica: `TestARecentBlockIsGivenUpIfItsCycleIsArchived` printed `the block held the follower up for 1h0m0s`.
- replica: `TestABusyStateMachineTakesACheckpointAfterADaysLastCycle` was written with the fix.

## Cost

A council or a ledger takes at most one more checkpoint for each day that it settles, and only if it is busy then. When checkpoints fall is part of the protocol.
The reply to `TopicOffers` has up to five more bytes for each offer. No signed bytes changed.

## The attempt to break it

A test against this fix found [days-backlog-rebuild-waits](days-backlog-rebuild-waits.md).
