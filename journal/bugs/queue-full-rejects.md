# queue-full-rejects: an acknowledged trade was rejected if the venues' queue was full

## How it showed

After an outage, 5.1 million trades of one venue could [wait for their mandates' room](../73-queues-after-an-outage.md). The shards acknowledged further ones, and those that were over were rejected as `OVER_MANDATE`.
That was for our own capacity.

## Cause

A shard hears of no outcome, so it could not know how long the queue was.

## Fix

The council queues any number. While an outage lingers, a shard gives each venue trade a place before it acknowledges it, or answers `VENUE_LIMIT`.
After each commit five authorities sign what is really queued, and that frees the other places. [Entry 85](../85-the-market-again.md) has the options.

## Tests

`TestAFullQueueRejectsNothingThatWasAcknowledged`, `TestWhatAFullQueuePutsOffIsSavedAsItDrains` and `TestNeitherUnsettledCyclesNorAnOldCountOverfillAQueue`.
