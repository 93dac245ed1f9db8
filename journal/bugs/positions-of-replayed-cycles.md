# positions-of-replayed-cycles: `positions --cycle` called a recovered ledger's answers false

## How it showed

The seventh hunt asked for a cycle that a recovery had replayed.

## Cause

Several commits shared one block, so no version ended with that cycle.

## Fix

That of [statements-change-after-recovery](statements-change-after-recovery.md). A replayed commit also begins its block, so the cycle before still shows that lock. Cycles that were replayed under version 2 stay as they are.

## Tests

`TestReplayedCyclesCloseAsTheyDid`.
