# stuck-after-fork-or-early-wipe: a node that had seen a fork could stay stopped

## How it showed

The review of 0856bba found it by reading, and a test in one process showed it.

## Cause

It waited for blocks of its own history, which may be pruned. And a quorum that is wiped before the first block has spent its founding marks.

## Fix

It skips pruned blocks once more peers than could be Byzantine say that they have [gone on from its last one](fork-after-pruning.md).

The early wipe is no bug. Every node then sees just what it would if the quorum had had a history while the rest were off, and had lost its volumes. Promise 17 forbids founding there. The nodes name the runbook's step, which is to put the marks back.

## Tests

consensus: `TestANodeThatHasSeenAForkCatchesUpAfterPruning` and `TestAQuorumThatIsWipedBeforeTheFirstBlockNeedsOnlyItsMarks`.
