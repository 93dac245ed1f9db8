# queue-spares-a-defaulter: a rich buyer's queue keeps a defaulter's trades open

## How it ended

Version 4 has [allowances](../102-allowances.md), and no queue for whose sake anything is spared. `TestABacklogSparesNoTradeOfADefaulter` guards that. Version 3 keeps the old rule, since its histories must replay.

## Record, from version 3

It came with the fix of [queue-misses-flat-dealer](queue-misses-flat-dealer.md), and the eleventh hunt showed it on real processes.

**How it shows.** A dealer with nothing sells a bond for less than it buys it, so both trades must fail. Its buyer is rich, and has other sales in an outage's queue. Both trades were rejected in cycle 13, and not in cycle 7.
Meanwhile they held [places](queue-spares-only-a-portion.md). A queue can last 32 days.

**Cause.** A shortfall counts for the other party's account too, whether or not that lacks anything.

**Fix.** None was built. Whether the other account lacks something goes by the funds of the attempt, which neither a snapshot nor a status keeps. Netting would have to record it with each shortfall, in both of those formats, for the audit to check.
We keep the fix that brought this, since the bug before it rejected funded trades for good, and this one delays a rejection. Both parties can cancel meanwhile.

**Test.** `TestAQueueSparesNoTradeOfADefaulterWhoseBuyerHasEnough` is expected to fail.
