# race-detector-dies: Go's race detector died in tests on a fake clock

Fixed in `.ci/race`. The fault is Go's (golang/go#78156). Listed in the review of 0856bba, and seen again at 4bd061b3.

## How it showed

A segmentation fault on the system stack under `synctest.Run`, in `TestByzantineHasteCannotShutOutDistantNodesForACycle`. That it is the same fault of Go is inferred from the place.

## Cause

`.ci/race` gave one processor only to tests whose own body calls `synctest.Test`. That test, like others in three packages, calls it through a function.

## Fix

`.ci/faked.awk` follows calls within a folder. No test is changed or left out.
