# 96. Room behind a backlog, held cuts, and the published bound

## Lent room

Under a limit of 100 and with a ledger away, a venue sends 10, 100 and 90 in three cycles. The second is over, and the third is not. When the first settles, V2 forbids the second, and V3 protects the third.

| option | verdict |
| --- | --- |
| Judge each cycle as if it were on time | No. It was the rule, and needed a weaker V2. |
| Count what waits against later trades | No. A revocation could then stop a trade that a read had counted as open, which was [a bug](bugs/queue-ousts-admitted-trade.md). |
| Lend only room that later cycles cannot have had | No. Each commit frees room for the open cycle, so nearly none would be lent. |
| Read the later cycles | Chosen |

To read them for each cycle of a backlog would be quadratic. So each commit keeps the sums by cycle, and how far it has read. With nothing waiting, nothing is read.
The audit needs the same rows, so a shard's report now has its open cycle too.

## Held cuts

A trade that is saved while a cut is held belongs to a cycle whose time has passed, and so lost a try.

| option | verdict |
| --- | --- |
| Call the held cycle late, so that it spares | No. It would delay nobody, but the workload format defines lateness by the time of finality, and every other cycle must count. |
| Put new trades off while a cut is held | No. The hold is there to take them. |
| Tell the log that the next cycle was touched | Chosen. The council already allows for that, and the same claim gives the shards the time for `accept_by_ms`. |

Only that one was built.

## The published bound

| option | verdict |
| --- | --- |
| Publish it if many members are short | No. A league that knows its own balances can be any number. |
| Round it, or add noise | No. A seller can move the step by its own trades, and a dated trade is tried 288 times a day. |
| Give members all that was due, and operators the real bound | Chosen. Only a figure that depends on no balance tells none. |

## The council's old leads

| lead from the review of 0856bba | result |
| --- | --- |
| A lower total rejects what is queued | Not in version 3: `TestALowerTotalRejectsNothingThatIsQueued`. |
| The first 32 short cycles of an outage queue nothing | The same: `TestPatienceCountsEveryCycleOfAnOutage`. |
| A new key in a halt, or a raise and then a revocation | The same: `TestTheEndOfAMandateInAHaltStopsWhatWasNeverWithinIt`. |
| A revocation and a new mandate before a trade is saved | The same: `TestARevocationBeforeATradeWasSavedDoesNotStopIt`. |
| Cuts that come one by one hand on no room | [A bug](bugs/single-cuts-lose-room.md) |
| Over 65,536 sides, with restarts and an archive | No bug: `TestSidesNeedNoArchivedDayThroughRestartsAndWipedDisks` has 80,000. |
