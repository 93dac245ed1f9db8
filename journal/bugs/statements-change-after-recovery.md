# statements-change-after-recovery: a ledger's recovery changed settled cycles' statements

## How it showed

The review of 0856bba recovered ReserveLedger from an old export. Draws moved to the cycle before, and closings changed. `positions --cycle` found no version for such a cycle.

## Cause

A cycle's statement ends with the block that commits it, and a recovered ledger took up to 64 instructions in one block.

## Fix

From version 3 on, a ledger takes no further instruction in a block that has committed a cycle. That holds outside a recovery too, so the lost replicas and the new ones close each cycle at the same instruction. [The times](replayed-cycles-dated-anew.md) still change.

## Cost

An instruction that shares a block with a commit waits for the next. A lock never does, since it follows the commit's receipt. A replay takes two blocks for each cycle.

## Tests

`TestReplayedCyclesCloseAsTheyDid`.
