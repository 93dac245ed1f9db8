# settled-trades-keep-their-places: a dated trade holds its place after it has settled

The review of 0856bba found it.

## How it showed

With `dated_limit` at one, a member whose only dated trade has settled is put off until that trade's last day is over.

## Cause

A shard hears of no outcome.

## Fix

**There is none yet.** Counts that the authorities sign after each commit, as for [queues](queue-full-rejects.md), would have to be by member, venue, shard and last day.

## Tests

`TestADatedTradeThatHasSettledGivesUpItsPlace` is expected to fail.

## As PROMISES.md listed it, under "Not promised"

- **That a dated trade gives up its place when it settles.** It holds it to the end of its last day.
