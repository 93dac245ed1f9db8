# replayed-cycles-dated-anew: a recovered ledger dates the cycles that it replays at the recovery

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. It is what is left of [statements-change-after-recovery](statements-change-after-recovery.md).

## Cause

The agreed times were only in the lost ledger's log.

## Fix

Not tried. Receipts would have to carry the times to the council, and the plan back to the ledger.

## Tests

`TestAReplayedCycleKeepsItsTime` is expected to fail.
