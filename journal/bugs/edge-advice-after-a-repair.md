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

A second reader saw the test fail without the fix. It uses no clock, so it cannot lose a race.

A test that was not kept made 300 random schedules, with 2,192 changes of the cycle's length and 1,647 repairs, some of them of one cycle twice. After every step, each closed cycle's next day was what it had been at that cycle's cut.
That was 130,500 comparisons, of which the old rule would have failed 14,828.

By reading, the command refreshes after it has learnt what has settled, so it knows of a length that was enacted at that cut.
The search for the same mistake elsewhere found [edge-funding-early-cycles](edge-funding-early-cycles.md).
