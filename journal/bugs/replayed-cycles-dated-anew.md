# replayed-cycles-dated-anew: a recovered ledger dates the last cycle that it replays at the recovery

**This bug is open in part.**

## How it showed

The review of 0856bba found it by reading. It is what is left of [statements-change-after-recovery](statements-change-after-recovery.md).

## Cause

The agreed times were only in the lost ledger's log.

## Fix

From version 3, [receipts carry the times](../91-traces.md) to the council, and the plan brings them back. Replayed commits, pledges, draws and releases keep theirs.

A time is agreed after its own receipt, and so travels with the next. What the last receipt before the loss answered is therefore lost with the gap, and so is the time of a block that survives without it.

The ledger now records those as lost, and the SDK and statements give no time for them. The flag is a new field, so 0856bba's commands still show the time of the recovery.
A time of zero would have had them book the cash in 1970.

**That the time is lost is open.** These cures for it were weighed, and none was built:

| option | why not |
| --- | --- |
| Show a time only once a receipt has carried it | A statement would wait for the next cycle, or for the end of the council's outage. |
| Send the times to the council at once | It narrows the window to a moment, or to such an outage, for one more block of the council in each cycle. |
| Have the council send an empty instruction after each commit | Replicas order their readings at their next beat, so that receipt would usually come too soon. |
| Take the other ledger's time | It is a guess, and can be wrong by a whole outage. |

## Cost

One more record is looked for in a statement, for each block.

## Tests

`TestAReplayedCycleKeepsItsTime`, `TestATimeThatIsLostIsNotGivenAsThatOfTheRecovery` and `TestAStatementGivesNoTimeThatIsLost` pass. `TestTheLastCycleBeforeALossKeepsItsTime` is expected to fail.
