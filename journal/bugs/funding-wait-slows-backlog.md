# funding-wait-slows-backlog: each cycle of a slow backlog aborted an attempt

`TestShortRun` found it, on a starved host, in the first form of [the wait for funding](../86-measuring-outages.md). It was in no release.

## How it showed

After all nodes were killed, cycles of one second took three each. The run gave up with 263 cut and 107 settled, and an authority had logged 64 waits.

## Cause

On a slow network late cycles count, so nearly each had a last try. Its time had long been served, but the log learnt that only after an abort, which doubled the cycle's attempts.

## Fix

While a cycle may owe time, authorities say in advance since which cycle the service has been there for long enough. One such claim covers up to 128 cycles.

## Cost

A few more entries in the log behind a backlog.

## Tests

`TestABacklogThatHasHadItsTimeAbortsNothing` and `TestAnAuthoritySaysInAdvanceHowMuchOfABacklogIsServed`.
