# no-day-archived: a queued trade without dates holds back archiving

The review of 0856bba found it.

## How it showed

`TestReadingOldCyclesFromASlowArchiveHoldsUpNoAcknowledgement` failed in its set-up. A venue's trade without dates was queued behind dated ones from cycle 145 to about 430.

## Cause

Its date is kept until a day after it ends. Promise 7 requires that, so the set-up was wrong to count on nine days.

## Fix

The set-up cancels such trades, which changes its workload, and not what is asserted. We tried letting further days pass instead. That looked only at the first day's trades, and the test failed as before, so it is undone.

## What is still open

Promise 7 does not require that all later dates stay too, but the retention cut-off is one date. A cure would keep such a trade apart, as one with a distant last day is. A shard decides that as it saves a trade, and never hears which are queued. Nobody has tried it.
`TestAQueuedTradeKeepsNoLaterDateFromTheArchive` is expected to fail.

## Tests

The tests that use `archiveSomeDays`.
