# reads-wait-for-lost-history: a read at a point that was lost goes unanswered

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. A test in one process shows it. It has not been reproduced on a running network.

## Cause

A point does not name the recovery after which it was given.

## Fix

Not tried.

## Tests

client: `TestAReadDoesNotWaitForAPointThatWasLost`, expected to fail. A client that has learnt of a ledger's recovery answers a plain read, and waits until its deadline under `AtLeast`. The nodes are the package's fakes.
