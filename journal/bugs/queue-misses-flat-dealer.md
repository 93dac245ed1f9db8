# queue-misses-flat-dealer: a trade that awaited a queue lost its tries if both its parties lacked something

The eleventh hunt found it on real processes, with the default rules.

**How it showed.** A member's purchases at a venue were queued after an outage. It had sold them on, and spent the proceeds on another bond, which a dealer bought back to back. Eight of those 16 trades were rejected as knock-on failures while the queue drained.

**Cause.** A cycle spared a shortfall only for the account that it names. That was the dealer's bonds, and it was the buyer's cash that awaited the queue. [The sweep](sweep-cures-one-lack-only.md) had the same mistake.

**Fix.** If some short obligation would have paid or delivered to the account that is named, both accounts that the trade debits count. This is a rule of version 3, and the audit and the independent judge follow it.

| also weighed | verdict |
| --- | --- |
| Always count both | A seller with nothing, and nothing to come, would keep its trade open for as long as any queue would pay its buyer. |
| Count both for a knock-on | That is known only at the commit, and the proposal must say what is rejected. |

**Cost.** A trade that fails in a chain of defaults [can be spared](queue-spares-a-defaulter.md) though its other party lacks nothing, and is then rejected only after the queue. A cycle with a queue goes through its shortfalls once more, which was not timed.

**Tests.** `TestATradeThroughAFlatDealerKeepsItsTriesWhileItsBuyerAwaitsAQueue` and `TestAQueueSparesNoTradeWhoseSellerWouldBeShortAnyway`. In `TestRandomChainsBehindAQueuePassTheAudit` the council and the audit agreed on 1,200 seeds.
