# flaky-flood-of-reads: floods gave way to a cycle that had settled

Fixed. Found by `TestOnlyAFloodOfReadsGivesWayAndOnlyBriefly`, which failed in CI, and 46 times in 3,000 in the review of 0856bba.

## How it showed

A flood's call waited 750 ms at a cut-off although that cycle had already settled.

## Cause

`rightOfWay.settled` stored whichever cycle it was told last, so news of an earlier cycle made a later one look unsettled.

## Fix

It keeps the highest. The test is unchanged. It failed 19 times in 3,000 before the fix, and never in 6,000 after it. There is no cost.

## Test

`TestNewsOfAnEarlierCycleUnsettlesNoLaterOne` fails every time without the fix.
