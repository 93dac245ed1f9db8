# replayed-cycles-dated-anew: a recovered ledger dates the last cycle that it replays at the recovery

**This bug is open in part.**

## How it showed

The review of 0856bba found it by reading. It is what is left of [statements-change-after-recovery](statements-change-after-recovery.md).

## Cause

The agreed times were only in the lost ledger's log.

## Fix

From version 3, [receipts carry the times](../91-traces.md) to the council, and the plan brings them back. Replayed commits, pledges, draws and releases keep theirs.

A time is agreed after its own receipt, and so travels with the next. What the last receipt before the loss answered is therefore still dated anew.

## Tests

`TestAReplayedCycleKeepsItsTime` passes. `TestTheLastCycleBeforeALossKeepsItsTime` is expected to fail.
