# stuck-after-fork-or-early-wipe: a node that has seen a fork can stay stopped

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. A test in one process shows it. It has not been reproduced on a running network.

## Cause

It waits for blocks of its own history, which may be pruned. And a quorum that is wiped before the first block has spent its founding marks.

## Fix

Not tried.

## Tests

consensus: `TestANodeThatHasSeenAForkCatchesUpAfterPruning`, expected to fail. It passes without the pruning. The early wipe has no test.
