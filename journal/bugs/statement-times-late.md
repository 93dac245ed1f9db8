# statement-times-late: a power cut could make a statement's times late by the whole outage

**Found by.** The review of 0856bba, by reading.

**How it showed.** It took two replicas that lost power within 0.1 s of applying a block.

**Cause.** A reading of the clock was synced after its block could be read.

**Fix.** A replica that answers members syncs the reading before anybody can read the block. The log could not give the time, since its votes carry none.

**Cost.** One sync at each replica for each block that moves something. That is on the way to finality, and to the confirmation of a ledger transaction.

**What that left.** A time was the median of the first three readings. Two are late if their replicas first apply the block after an outage.
So it was enough that one replica was down, and a second died between its vote and the block. This page once said that no rule could do better.

**Second fix.** From version 4, three readings that disagree wait for the fourth, and after 10 s give no time rather than a wrong one ([105](../105-disputed-times.md)).

**Limits.** With one replica away, a liar or a clock that is over 10 s slow can have times left out. A replica that has lost its disk reads its clock anew, and counts as the one liar: if it was one of only two that had applied a block before an outage, the time is that of the next replica to apply it.

**Tests.** `TestAPowerCutDoesNotMoveTheTimeOfFinality`, `TestAnOutageJustAfterACommitDoesNotMoveTheTimeOfFinality`, `TestAByzantineReplicaCannotMoveTheTimeOfFinality`.
