# ci-history-outgrows-a-thin-line: a test's set-up took longer the more history there was

This is a bug in a test. It has not failed by itself.

## How it showed

`TestCyclesSettleOnceAThinLineIsNoLongerFull` waits two minutes for a rebuild over 5 Mbit/s, which takes 78 s with the usual 20 MB of history. [On a slow host the history grows](../runs/changed-tests-correctness.md#the-stall-after-a-full-line).
With the workload enlarged until it was about 35 MB, the test printed `authority/6/1 is not ready`. With about 30 MB it still passed.

## Cause

The line was fixed, and what had to cross it was not.

## Fix

The line stays at 5 Mbit/s for the first 90 s of the rebuild. If that is not over by then, the authority may receive the rest twenty times as fast. What it sends is never sped up. The line is back at 5 Mbit/s, on the same connections, before the two authorities are killed.
The workload, the limits and the assertion are the same, and with the usual history so is the line.

## Tests

With 35 MB of history the rebuild took 92 s, and the test passed. It still caught [the stall](log-stall-after-full-line.md), when that was put back as described below.

## Cost

None.

## Cures that failed

The first cure widened the line for the whole rebuild, by as much as the history was over 20.5 MB. It was full for as long, but the test was less strict.

## The attempt to break it

A second reader put the stall back, with a build that withdraws nothing from the pool and holds the authority's state machine 14 blocks behind its log during the rebuild. There was one run of each form. The host's load was not the same in all, and was highest in the last.

| the line during the rebuild | history | the authority's pool at its end | the test |
| --- | --- | --- | --- |
| 5 Mbit/s, as at first | 20 MB | 350 kB | failed, as it should |
| wider both ways, as in the first cure | 31 MB | not measured | passed |
| wider only towards the authority | 30 MB | 20 kB | passed |
| 5 Mbit/s for 90 s, as now | 35 MB | 398 kB | failed, as it should |

In the third run the pool was emptied again and again, so the authority's own blocks were still getting through.
