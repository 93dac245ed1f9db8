# settled-trades-keep-their-places: a dated trade holds its place after it has settled

The review of 0856bba found it.

## How it showed

With `dated_limit` at one, a member whose only dated trade has settled is put off until that trade's last day is over.

## Cause

A shard hears of no outcome.

## Fix

Five authorities sign how many due obligations a commit has left open, by shard, venue and member. With what a shard has saved since, or for later days, that is a second bound, and the shard goes by the lower ([entry 90a](../90a-room-and-waits.md)).

## Cost

One more entry in the log, of at most 4,096 figures, for each cycle that changes them. There is no count while due obligations wait for turns, and places are then held as before.

## Tests

`TestADatedTradeThatHasSettledGivesUpItsPlace`, `TestPlacesAreFreedJustAsTradesEnd`, `TestALongCountListsOnlyTheLargestHolders`, and on real processes `TestEachDatedTradeGetsThePlaceOfOneThatHasSettled`.
