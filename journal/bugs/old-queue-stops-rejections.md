# old-queue-stops-rejections: one trade from a queue let any number of new ones wait

It came with the fix of [queued-behind-a-flood](queued-behind-a-flood.md), and the attempt to break that found it. No release had it.

## How it showed

A trade of 10 for a month later had been queued once. Long after the outage, five trades of 90 under a limit of 100 all settled, one a cycle.

## Cause

A new trade was queued if a party had any open trade that came from a queue.

## Fix

It is queued only if it would have fitted without those.

## Tests

`TestATradeFromAQueueExcusesOnlyWhatWouldFitWithoutIt`.
