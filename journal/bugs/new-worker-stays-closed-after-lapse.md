# new-worker-stays-closed-after-lapse: a worker that was added while a switch was awaited could not go back after its lapse

## How it showed

The review of 761de822 found it on real processes. The genesis was of version 1, and the network at 2. After a motion for version 3 had lapsed, 0856bba refused the new worker's folder, though `status` did not list its authority as ready.

## Cause

The worker replayed the switch to version 2, and that made the closure for version 3 final too.

## Fix

A switch makes a closure final only up to its own version.

## Tests

`TestAFolderIsReopenedOnlyIfNothingButLapsedMotionsClosedIt`.
