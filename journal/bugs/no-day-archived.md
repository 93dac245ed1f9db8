# no-day-archived: a queued trade without dates holds back archiving

The review of 0856bba found it.

## How it showed

`TestReadingOldCyclesFromASlowArchiveHoldsUpNoAcknowledgement` failed in its set-up. A venue's trade without dates was queued behind dated ones from cycle 145 to about 430.

## Cause

Its date is kept until a day after it ends. Promise 7 requires that, so the product is right, and the set-up was wrong to count on nine days.

## Fix

The set-up had been changed to cancel such trades. It now has its first workload again, and lets further days pass without business for as long as one holds back the archive.

## Tests

The tests that use `archiveSomeDays`.
