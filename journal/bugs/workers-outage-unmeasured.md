# workers-outage-unmeasured: an outage of workers alone is not measured

The attempt to break [the rules for outages](../86-measuring-outages.md) found it.

## How it showed

Three authorities' workers were paused for 4 s across a cut-off. Two cycles' trades came in one, and the second was rejected as `OVER_MANDATE`.

## Cause

A pulse tells only of the council process and its log.

## Fix

A pulse names the shards that its authority does not serve, and each shard needs a quorum of its own. So three authorities that lack different shards are no outage.

## Cost

Each worker tells its council process with every pulse that it serves.

## Tests

`TestAnOutageOfWorkersIsMeasuredAndHoldsADaysLastCut` on real processes, `TestEachShardNeedsAQuorumOfItsOwn` and `TestPulsesNameAShardThatNobodyServes`.
