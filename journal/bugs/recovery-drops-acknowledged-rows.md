# recovery-drops-acknowledged-rows: the rows of a recovered council's open cycles are the survivors' word

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. A survivor that lies, or is on a fork, can leave out acknowledged trades.

## Cause

An export has no block hashes, so the plan holds it only to the height of the kept head.

## Fix

In part. `export --disk` merges all surviving disks and refuses those that differ, and [a kept head covers each acknowledgement](heads-last-second.md), so an honest disk that is short shows as a gap. A signed head for each shard was not tried.

## Tests

`TestASurvivorWithOtherBatchesIsNotBelieved` is expected to fail.
