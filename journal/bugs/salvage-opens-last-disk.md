# salvage-opens-last-disk: `export --disk` wrote to the last copy of a history

## How it showed

The review of 0856bba found it by reading.

## Cause

The folders were opened as by a start, which cuts torn tails and rewrites indexes.

## Fix

It opens a shadow of each folder (`vfs.Shadow`), whose files are links until they are written. So the nodes' own code still does the repairs, on copies of those few files.

## Tests

`TestNothingDoneInAShadowReachesTheOriginal`. `TestDrillDisksThatEachLackSomethingAreExported` compares every byte of the disks.
