# 86. Measuring outages

## The problem

An outage could get an acknowledged, funded trade rejected in about ten ways, and a queue could settle beyond a mandate in three. Nine scripts showed that on real processes.
Version 2 guessed at outages from the shape of its cuts ([58](58-late-cycles.md), [73](73-queues-after-an-outage.md)), and each guess had an edge.

Only the chosen options were built. The others were compared by reasoning.

## How the log learns of an outage

| option | verdict |
| --- | --- |
| A heartbeat in the log, which both ledgers answer | No. To see a second it needs several blocks a second in all three logs, for ever. |
| The lost time in the vote for a cut | No. Five authorities never measure the same number, and a split would hold up the cut. |
| Each authority measures for itself, and the log hears only "away in this cycle" and "made up" | Chosen. Like a deadline, neither needs agreement on an amount. With no fault, nothing is ordered. |

The measure is of pulses, 210 small messages a second in all. They also carry the ledgers' clocks, which is the witness that [a wrong clock](bugs/wrong-clock-settles-early.md) needed.
An authority that restarts cannot know how long it was gone, so after a restart of the whole council all of that cycle so far counts as lost.

## Giving back the time to fund

| option | verdict |
| --- | --- |
| A cycle in which the service was away is no try | No. The workload format requires every cycle that is not late to count. It would also do nothing for last days, or past the total of what is spared. |
| Spare without a bound, and close intake instead | No. Behind a ledger's outage everything is saved before anything is known to fail. |
| Wait before netting, whenever something is on its last try | No. It would wait when nobody is short. |
| Abort the attempt that would reject, and wait | Chosen. One rule serves tries, last days, portions and slowness, it hears of an outage up to the commit, and the aborted attempt is the record. |

Late cycles still spare, so that a backlog mostly runs without waiting. We had overlooked that they count on a slow network, where [every cycle then aborted](bugs/funding-wait-slows-backlog.md). That took a third claim.

## Mandates

| option | verdict |
| --- | --- |
| Lease room to the shards, and put off what has none | No. Room would be stranded among shards, and ten hours' trades would take ten more to be saved. |
| Count what waits as taking room | No. Until the cut nobody knows whether it waits or is rejected. |
| Judge what waits at the commit that gives room back | Chosen |

A tally sees one cycle. If later cycles were open at that commit, their trades may be within the mandate by the same room. Admitting nothing until the backlog is gone would keep a whole outage's trades in memory,
and admitting both would open twice the limit. So the room is lent for one cycle. At first a borrower that failed was shown as queued and untried. A client could then not work out the cycle's cover or its share of value, so it keeps its shortfall.

To make a status true, we could have changed it when an attempt is made. That would have given workers and feeds a second source besides commits. Aborting the attempt needs nothing new.

A wait without a bound would give the first property to the letter, and let one second's outage turn a runaway file into a day of settlements. So patience stays in proportion to the outage.

## What the stories found

`TestAnOutageCostsNoTradeAndPassesNoMandate` plays each story twice. Under version 2 it shows lost trades of both kinds, and settlements beyond a mandate. Under the first draft of version 3, one of 60 failed:
a trade that the outage had held up was saved just before the overdue cut, and so belonged to a cycle whose time had been served. Such a trade's span now begins a cycle later, and 300 stories pass.

The audit's mixed histories found one more mistake. A cut during a second attempt made a cycle disturbed though it was not called late.

## What remains

[Entry 90](90-outages-in-full.md) takes up the first three.

- A queued trade is rejected when its last day ends, after seven days behind dated trades, or behind more than its patience can clear.
- A queued trade without dates holds back archiving for as long as it waits. While over a third of all cycles are disturbed, patience keeps growing.
- An outage of one shard's workers alone is not measured.
- The wait does not end early when everybody has funded.
- A corrupt ledger can call itself away. Trades that are over then wait, and cycles with last tries stand still, as they do if it does not answer.
