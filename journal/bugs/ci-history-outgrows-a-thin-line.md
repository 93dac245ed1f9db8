# ci-history-outgrows-a-thin-line: a test's set-up took longer the more history there was

This is a bug in a test. It has not failed by itself.

## How it showed

`TestCyclesSettleOnceAThinLineIsNoLongerFull` waits two minutes for a rebuild over 5 Mbit/s, which takes 78 s with the usual 20 MB of history. [On a slow host the history grows](../runs/changed-tests-correctness.md#the-stall-after-a-full-line).
With the workload enlarged until it was about 35 MB, the test printed `authority/6/1 is not ready`. With about 30 MB it still passed.

## Cause

The line was fixed, and what had to cross it was not.

## Fix

The test measures the history. If that is over 20.5 MB, the line is wider by as much during the rebuild. It is back at 5 Mbit/s, on the same connections, before the two authorities are killed. The workload, the limits and the assertion are the same.

## Tests

With 20, 30 and 35 MB of history, the rebuild took 79, 71 and 69 s, and the test passed. So the line is still full for over a minute.

## Cost

None.
