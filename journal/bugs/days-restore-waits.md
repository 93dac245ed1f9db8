# days-restore-waits: one share for an archived slot made a rebuild wait for the archive folder

## How it showed

A second reader of the fix of days-1 found it by reading, and then by a test. A node of another group sends a share for one of a stream's first slots to a node that is being rebuilt.
After its restore, that node's state machine waits for as long as no archive folder can be read.

## Cause

An inbox compares the shares that it has heard with what the log took. It read those records as a state machine does, and so waited for them.

## Fix

The comparison is made with what is at hand, or else in the background with a time limit, as for a late share.

## Tests

replica: `TestNeitherALaneNorARestoreWaitsForAnArchivedSlot`. Before, its third case printed `it waits for the archived day`.

## Cost

A contradictory share for an archived slot is not kept as evidence if that day is out of reach, or if 16 such comparisons are under way.

## The attempt to break it

By reading, a second reader followed the comparison when it is cut short and run again. It holds no lock of the inbox, changes nothing before its one read, and has a bound of its own that no peer's messages use up. That found nothing.
A search for other waits in a rebuild found, by test, that the fetch of a checkpoint could outlast the retention: [days-cut-off-waits](days-cut-off-waits.md).
