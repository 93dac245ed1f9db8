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
