# edge-advice-after-a-repair: a repair of the schedule changed a status advice

## How it showed

By reading, and then by a test. A dated trade was carried in the last cycle that wrong clocks had cut early. Its sese.024 said `Pdg`, since its settlement date had another cycle to come.
After the repair, the statement of the same cycle said `Flng`. A trade that was due on the day to which the repair went back changed from `Flng` to `Pdg`.
STATEMENTS.md says that a cycle's statement stays the same through a repair (S1). No amount and no outcome was wrong.

## Cause

The advice took the day of the following cycle from the latest schedule. That cycle was the open one, and a repair gives the open cycle another cut-off.

## Fix

The advice adds the following cycle's length to its own cycle's cut-off. No repair changes either. The council and the audit find the next day in the same way.

The other times in a statement are those of closed cycles, or were agreed by a ledger, so a repair changes none of them.

## Test

`TestARepairChangesNoAdviceOfTheLastEarlyCycle` failed in both directions before the fix.

## Cost

None.

## The attempt to break it

Nobody else had tried when this was written.
