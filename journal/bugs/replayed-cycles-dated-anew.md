# replayed-cycles-dated-anew: a recovered ledger dates the last cycle that it replays at the recovery

**This bug is open in part.**

## How it showed

The review of 0856bba found it by reading. It is what is left of [statements-change-after-recovery](statements-change-after-recovery.md).

## Cause

The agreed times were only in the lost ledger's log.

## Fix

From version 3, [receipts carry the times](../91-traces.md) to the council, and the plan brings them back. Replayed commits, pledges, draws and releases keep theirs.

A time is agreed after its own receipt, and so travels with the next. What the last receipt before the loss answered is therefore still dated anew.

These cures for that were weighed, and none was built:

| option | why not |
| --- | --- |
| Show a time only once a receipt has carried it | A statement would wait for the next cycle, or for the end of the council's outage. |
| Send the times to the council at once | It narrows the window to a moment, or to such an outage, for one more block of the council in each cycle. |
| Take the other ledger's time | It is a guess, and can be wrong by a whole outage. |

## Tests

`TestAReplayedCycleKeepsItsTime` passes. `TestTheLastCycleBeforeALossKeepsItsTime` is expected to fail.
