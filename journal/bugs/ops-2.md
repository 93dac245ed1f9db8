# ops-2: after a repair of the schedule, feeds, funding reads and archiving slept for days

## How it showed

In the cycle that a repair had moved, no feed or funding read was answered, and one caller who did not hang up kept all feeds from being indexed in later cycles too. Checkpoints and moves to the archive folder were put off as long. It was also reported as edge-8 and sync-6.

## Cause

Both waits took the cut-off of the last cycle that is due for the start of the open one. After a repair, that cut-off lies days ahead.

## Fix

Both go by the opening of the next cycle, and neither can wait for longer than its rule says, whatever the schedule is. The other uses of `Cutoff` were read for the same mistake, and those that measure lateness had it: see [ops-3](ops-3.md).

## Tests

`TestFeedsDoNotWaitForTheCutoffOfACycleThatWasCutEarly` printed `feeds wait for 144h0m15s` before the fix, and `TestWritingIsNotPutOffUntilTheCutoffOfACycleThatWasCutEarly` printed `writing is put off for 191h59m1s`.
The first cases on real processes are `TestFundingAndFeedsAreAnsweredInTheCycleThatARepairHasMoved` and `TestOneCallFromTheCycleOfARepairHoldsUpNoLaterFeed`.

## Cost

None.

## The attempt to break it

A second reader went through the uses of `Cutoff` and `Opened` again, and worked both waits through a repair whose new cut-off is far off, and through two repairs. No other wait rests on an early cycle's cut-off without a bound.
