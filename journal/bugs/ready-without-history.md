# ready-without-history: a rebuilt node is ready before it has its archived history

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. A test in one process shows it. It has not been reproduced on a running network.

## Cause

Readiness does not count missing days.

## Fix

Not tried.

## Tests

replica: `TestANodeIsNotReadyWithoutItsArchivedHistory`, expected to fail. It does no rebuild: it gives a running node's contents an archived day that the node lacks, and the node stays ready.
