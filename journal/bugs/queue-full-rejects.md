# queue-full-rejects: an acknowledged trade was rejected if the venues' queue was full

The attempt to break version 2's queues found it.

## How it showed

Once 5.1 million of a venue's trades waited for room, the shards acknowledged more, and the council rejected them. A lower `obligation_total` rejected queued trades too.

## Cause

A shard hears of no outcome, so it could not know how long the queue was.

## Fix

In version 3. The council queues any number. A shard gives each venue's trade a place before it acknowledges it, or answers `VENUE_LIMIT`. After each commit five authorities sign what is really queued, which frees the other places. [Entry 86](../86-measuring-outages.md) has the design.

## Cost

One more entry in each cycle with venues' trades. If nothing commits for 5.1 million of those, which is ten hours of the whole market, venues are put off.

## Tests

`TestAFullQueueRejectsNothingThatWasAcknowledged`, `TestWhatAFullQueuePutsOffIsSavedAsItDrains`, `TestNeitherUnsettledCyclesNorAnOldCountOverfillAQueue` and `TestALowerTotalRejectsNothingThatIsQueued`.
