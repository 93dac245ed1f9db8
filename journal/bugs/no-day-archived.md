# no-day-archived: a queued trade without dates holds back archiving

The review of 0856bba found it.

## How it showed

`TestReadingOldCyclesFromASlowArchiveHoldsUpNoAcknowledgement` failed in its set-up. A venue's trade without dates was queued behind dated ones from cycle 145 to about 430.

## Cause

Its date is kept until a day after it ends. Promise 7 requires that, so the product is right, and the set-up was wrong to count on nine days.

## Fix

The set-up cancels such trades, which changes its workload, and not what is asserted. We tried letting further days pass instead. That looked only at the first day's trades, and the test failed as before, so it is undone.

## Tests

The tests that use `archiveSomeDays`.
