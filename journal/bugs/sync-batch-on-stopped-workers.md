# sync-batch-on-stopped-workers: a cycle waits for workers that stopped long after they had stored its batch

**This bug is open. It delays settlement, and loses nothing.**

## How it showed

It is what is left of [known-1](known-1.md). A trade is saved while two authorities are down. At any later time, the workers that stored it stop before those two have fetched it.
All seven authorities can then be up, and the cycle waits until one of those workers is started. So does whatever else the council has yet to do.

PROMISES.md allows this only if the workers stop within about 6 s of storing the batch. The fix of known-1 had taken those words out, which weakened the promise. They are back.

## Cause

A worker gives its council process a copy only of a batch that is still not ordered after 5 s. It takes for granted that the other authorities fetch an ordered batch at once, and those that are down do not.

## Fix

None has been built. Copying every batch would put all of an authority's intake through its council process, which workers exist to prevent.
What is left to try is to copy an ordered batch only while some authority is not known to be past it. That needs a bound on the council process's disk for as long as an authority is down,
and a Byzantine authority can always say that it is behind.

The same copy would cover [a worker that stops within 5 s of storing a batch](sync-worker-stops-early.md), if it were also made after a restart.

## Tests

`TestACycleSettlesThoughItsBatchWasOrderedOnWorkersThatHaveStoppedSince` prints `the cycle waited for the workers that had stored its batch`. It also shows that the cycle becomes final once they are back.
