# intake-long-name-copied-for-each-worker: a bundle's venue name could fill a call, and went to every worker

## How it showed

While trying to break [intake-bundle-mended-for-a-worker](intake-bundle-mended-for-a-worker.md). Any member can send a call with one venue's trade for each worker, and a bundle whose venue has a name of nearly 4 MiB.
The council process hashed that name for each worker and sent each a copy, so the call cost its size once more for every worker. That was counted against nobody's memory or cores. The answers were right.

## Cause

The name is the only thing that goes to every worker and has no bound but the call's.

## Fix

If the name is longer than any name can be, the workers get an empty bundle. They answer `UNKNOWN_VENUE`, as the council process does.

## Tests

`TestALongNameInABundleIsNotPassedOnToWorkers` found over a mebibyte in the worker's bundle before the fix.

## Cost

None.

## The attempt to break it

A second reader found nothing, by reading. An unknown venue is the first thing that either process finds in a bundle, so the answers agree.
A long list of omissions does not go to every worker: it is written afresh for each one's rows, or replaced if it makes no tree.
