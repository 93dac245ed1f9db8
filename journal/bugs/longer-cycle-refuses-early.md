# longer-cycle-refuses-early: after a held cut lengthens the cycle, a row is too late too soon

**How it showed.** An outage holds the first cycle's cut until the time of the seventh, and that cut enacts cycles ten times as long. A row that may be accepted until the second cut-off gets `TOO_LATE`, though that is yet to come.
So does any whose time is before the seventh's new cut-off. Nothing is saved, and the parties can sign a later time under the same identity.
By reading, a repair of the schedule does the same, if wrong clocks had told of an outage beyond their last cut.

**Cause.** The log names the time of an outage by a cycle's number, and the amendment gives that number a later time. Authorities name at most 32 cycles beyond the open one, which bounds how long this lasts.

The opposite change had the opposite fault. After a held cut that shortened the cycle, the shard accepted rows whose time the log knew to have passed.

**Fix.** From version 4 the claim stands for a time, and the council, the shards and the audit work out the covered cycles again when the schedule changes. [Entry 106](../106-outages-by-time.md) has the options.

**Tests.** `TestAHeldCutThatLengthensTheCycleMakesNoRowTooLate`, `TestAHeldCutThatShortensTheCycleTakesNoRowAfterItsTime` and `TestARepairOfTheScheduleForgetsAnOutageThatWrongClocksToldOf` failed first. `TestAHistoryWhoseHeldCutChangesTheSchedulePasses` audits both changes.
