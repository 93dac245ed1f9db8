# known-1: a decided commit was withheld while the next cycle's terms were out of reach

## How it showed

Cycles overlapped, and the workers that had a batch of cycle 2 stopped. Both ledgers had locked cycle 1, and all seven authorities were up.
The locks stayed for twice the deadline, and went only when the workers were started. A slow netting of cycle 2 held them in the same way.

## Cause

The block that decided the commit also called for the next cycle's first attempt. It issued nothing until that job had ended, and the job waited for the terms.

## Fix

The next cycle's first attempt waits until both ledgers have reported the commit (`advance` in `council/cycle.go`), and an assertion holds the council to that.
So a commit is issued by the block that decides it. An abort still travels with the next lock of the same cycle, or the cover would be lost.

Cycle 2 itself still waits for its batch, which may have been acknowledged, and the council takes no block meanwhile. The rest of that is [sync-batch-on-stopped-workers](sync-batch-on-stopped-workers.md).

## Tests

- council: `TestACommitGoesOutWithoutTheNextCyclesTerms` printed `cycle 2 was netted before reserve had the commit of cycle 1`.
- test/faults: `TestALockIsResolvedThoughTheNextCyclesBatchIsOnStoppedWorkers` is the first case. Both of its variants now pass.
- Two tests expected the next lock beside the commit. `TestALateCycleKeepsItsOwnRules` now makes one more round trip after each commit, and asserts the same.
  `story.Run` still allows 100 round trips, and no longer counts the one that each commit takes.
- `korvane status` now names the ledger whose receipt of a commit is awaited.
- Five fault tests took for granted that a ledger which falls out of reach leaves a lock unanswered, and so [failed now and then](ci-fault-before-a-lock.md).
- `TestTheDiskOfAStoppedWorkerIsKeptWhileItsBatchIsNeeded` is unchanged. It holds no lock: it demands that a batch which may have been acknowledged is not skipped.

## Cost

A cycle that is cut before the last commit has been reported starts one round trip to the ledgers later. While a ledger has not reported a commit, no attempt is made,
so the other ledger is not locked in vain. No format changed, but a log gives other instructions than it did.
A backlog of empty cycles is worked off about half as fast as at bfd13bc: [57 ms for each, where it took 34](../runs/tests-that-fail-now-and-then.md#the-cluster-tests).

## Cures that failed

Making the attempt in the next block, whatever it holds, was not built. That block may have no entry with an effect, which is the mistake of [core-1](core-1.md).

## The attempt to break it

A second reader traced, by reading, each block that can hold a verdict: with a cut, a halt or its end, a deadline, further receipts, and after a restored snapshot. A commit never waits for a job, an abort travels with a lock only when that attempt is made in its block,
and nothing in an instruction depends on more than the log. The one flaw was that the overview did not name the ledger whose receipt of a commit was awaited, which had been mended by then. The simulator passed 16,565 runs of fresh seeds, over all its variants.
