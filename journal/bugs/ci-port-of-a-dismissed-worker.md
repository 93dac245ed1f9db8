# ci-port-of-a-dismissed-worker: another test's node could answer at a dead worker's address

This is a bug in a test.

## How it showed

In CI on 9ae1b1a, `TestCallsFollowAShardFromWorkerToWorker` printed `no new worker was called`. Its row had been acknowledged, in less than half the usual time.

## Cause

The test closes its workers' ports. The fake nodes of all the SDK's tests have the same keys, so one that was given such a port is believed, and acknowledges the row.
With a node of another test put there on purpose, it failed in the same way in 10 runs of 10. The failed run left no trace of its ports, so that this happened there is inferred.

## Fix

A dismissed worker's port is kept until the test ends, and hangs up on every caller. No other node could then be put there. The assertions are the same.
[ci-freed-ports](ci-freed-ports.md) has since replaced this by a way that keeps every fake node's port.

## Cost

None.

## The attempt to break it

A [second reading](../runs/changed-tests-correctness.md#two-pages-and-a-dismissed-workers-port) found the assertions the same. The same mistake was later found in other tests, which is [ci-freed-ports](ci-freed-ports.md).
