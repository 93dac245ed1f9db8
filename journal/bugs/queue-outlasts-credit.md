# queue-outlasts-credit: a trade lost its tries while the queue that it relied on still drained

The independent judge found it.

## How it showed

A mandate was nine tenths used in each cycle, and the council paused for six. From cycle 30 on, the seller's onward purchases were rejected as `SHORTFALL`: 3 of 280.

## Cause

Those were spared only while there was credit. A mandate that is over two thirds used takes longer than that to drain.

## Fix

What members sign is now spared for as long as it awaits a queue. A venue's trade may hold the room that the queue needs, so without credit it is spared only in cycles that settle some queued trade.
Sparing those for 16 patiences lost, since one short sale could then block a mandate for half a day.

## Tests

`TestATradeKeepsItsTriesWhileAQueueOutlastsTheCredit` and `TestATradeThatHoldsUpTheQueueItAwaitsIsSparedOnlyOnCredit`.
