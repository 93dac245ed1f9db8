# 44. Waiting for locks

A review found that one member's transfers of 100 cents around the cut-off made 14 of 15 cycles take three attempts. The cover of those attempts then
had 24 of a bystander's 809 transfers refused for good, although the bystander owed nothing net. Those figures are the review's.

A row that only a cycle's lock or cover blocks now waits. The options below were compared by reasoning, and only the chosen ones were built.

## Where a transfer or a withdrawal waits

| option | why it lost, or won |
| --- | --- |
| In the SDK, which sends a refused row again under a new id | A withdrawal is signed by the issuer and not by the sender, and the record would still show a refusal. |
| In the replica's API, which submits the row again once the lock has gone | It needs no state. But overlapping cycles send a commit and the next lock in one instruction, so such a row would never find a gap. |
| **In the ledger's state machine** | The row is decided at a place in the log on which all replicas agree, and that place can be between a commit and the next lock. |

The second option remains for a row that finds the queue full. So a full queue refuses nothing, and a member who fills it costs the others only their place in line.

## Where a reservation waits

| option | why it lost, or won |
| --- | --- |
| The ledger delays its receipt | Receipts go in order, so the lock's own receipt would wait behind it, and the cycle would never end. |
| The ledger keeps it, and reports it in a later receipt | The council could no longer bound a receipt by its instruction, and both would need a queue. |
| The council holds back every reservation while a cycle is locked | Margin that no lock is in the way of would wait through a partition. |
| **The ledger says "blocked", and the council asks again** | The council already keeps open requests, bounds them for each member, and knows the latest keys and suspensions. |

## The attack

A member forces two retries, and queues a withdrawal against its cover. If the second abort let that through, the third attempt would fail in every cycle.
So after an abort the queue is tried only when the whole instruction has been carried out, and the council puts blocked reservations behind the lock.
`TestWhatWaitsCannotTakeTheCoverOfTheThirdAttempt` plays this. The simulator finds a planted bug in the ledger's half at its fifth seed.
It did not find one in the council's half in 3,000 seeds, so only that test guards it.

After a commit the order is the opposite, and what waited goes ahead of the next cycle's lock. That can cost the next cycle an attempt, as any withdrawal can.

## What we did not expect

- A call that waits keeps its room in the API's limiter, and a lock can last as long as a partition. Sixteen members could have filled the limiter. A call therefore
  returns `WAITING_FOR_LOCK` after about a second. Blocked reservations are also left out of the backlog at which an authority turns requests away.
- A row whose key is replaced while it waits must not be answered. `KEY_REPLACED` uses no id anywhere else, so a thief could otherwise have spoilt its victim's ids.
- The audit keeps its own books, and checks that no account is overdrawn even inside a block. An answer therefore names the instruction that ended its wait.

The independent check used to excuse a refusal by whatever the next cycle might have locked. It no longer does.
