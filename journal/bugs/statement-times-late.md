# statement-times-late: a power cut could make a statement's times late by the whole outage

**Found by.** The review of 0856bba, by reading.

**How it showed.** It took two replicas that lost power within 0.1 s of applying a block.

**Cause.** A reading of the clock was synced after its block could be read.

**Fix.** A replica that answers members syncs the reading before anybody can read the block. The log could not give the time, since its votes carry none.

**Cost.** One sync at each replica for each block that moves something. That is on the way to finality, and to the confirmation of a ledger transaction.

**Tests.** `TestAPowerCutDoesNotMoveTheTimeOfFinality`.
