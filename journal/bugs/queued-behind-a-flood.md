# queued-behind-a-flood: a good trade can run out of patience behind others

It was foreseen in designing [the rules for outages](../86-measuring-outages.md).

## How it showed

A venue sends nine times its limit around an outage. The last trade was meant for the next cycle, and is rejected after its wait. So is one behind dated trades for seven days, or behind a queue that outlasts 16 patiences.

## Cause

Trades carry no time, so those that would have been rejected anyway queue ahead of it, and every wait has a bound.

## Fix

**There is none yet.** Without a bound, a runaway file would settle in full.

## Tests

`TestAFloodInAnOutageCostsNoLaterTrade` is expected to fail.

## As PROMISES.md listed it, under "Not promised"

- **That [the wait for room](../../docs/PROTOCOL.md#queues) has no bound.** Nobody can tell which trades would have been over without an outage. So one that is queued behind more than its patience can clear is rejected, as are new ones if a queue has not drained in 16 patiences.
