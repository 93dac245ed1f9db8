# statement-times-late: a power cut could make a statement's times late by the whole outage

- **Severity:** wrong answer
- **Who is affected:** Members that read statements of a ledger which stopped just after a block.
- **What happens:** If two replicas first apply that block after the outage, or have lost their disks, its time is late by the whole outage. Amounts and their order are right.
- **What to do:** Check times near an outage against your own records.

## Record

**This bug is open in part.**

**Found by.** The review of 0856bba, by reading.

**How it showed.** It took two replicas that lost power within 0.1 s of applying a block.

**Cause.** A reading of the clock was synced after its block could be read.

**Fix.** A replica that answers members syncs the reading before anybody can read the block. The log could not give the time, since its votes carry none.

**Cost.** One sync at each replica for each block that moves something. That is on the way to finality, and to the confirmation of a ledger transaction.

**Still open.** A time is the median of the first three readings. Two are late if their replicas first apply the block after an outage, or lose their disks before the readings are ordered.
So it is enough that one replica is down, and a second dies between its vote and the block. The promises had this under "Not promised", and named only the lost disks.

No rule can do better. One early reading and two late ones are also what a liar gives, and to wait for the fourth would stop statements whenever a replica is down.

**Tests.** `TestAPowerCutDoesNotMoveTheTimeOfFinality` passes. `TestAnOutageJustAfterACommitDoesNotMoveTheTimeOfFinality` is expected to fail.
