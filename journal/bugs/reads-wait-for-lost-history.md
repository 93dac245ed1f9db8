# reads-wait-for-lost-history: a read at a point that was lost went unanswered

## How it showed

The review of 0856bba found it by reading. A read at a lost batch waited until its deadline. One at a lost block was answered as if it included that, since the new log begins far above.

## Cause

Nothing held a point against the recoveries.

## Fix

The SDK returns `ErrLostPoint` at once, and the gateway `BAD_FIELD`. A block or a version is lost if it lies between what a recovery kept and where it went on.
Batches' numbers are used again, so an acknowledgement's point now also has the block of its council's recovery. A point with batches from before a recovery with a gap counts as lost.
A `Reader` reports its loss once, and goes on from what has survived.

If all nodes go back with no recovery, a writer is told by its counterfoil. A read that has waited for a second asks the groups for their heights. A quorum has voted for each block, each with the block before it. So if a quorum that signs is two blocks short of the point, that block is gone.
The read gets `ErrLostPoint`, and its handle or `Reader` begins again. Nodes that have meanwhile ordered as many new blocks answer from [their second history](restored-group-serves-unasked.md).

## Cost

A timer for each read with a point. While reads are slow, a client asks each group once a second.

## Tests

`TestAReadDoesNotWaitForAPointThatWasLost`, `TestWhichPointsACouncilsRecoveryLoses`. `TestAReaderIsToldThatAllNodesHaveGoneBack`, `TestReplicasThatLagHaveNotGoneBack`.
