# days-scrub-reads-memory: the scrub took copies in memory for an archived day's files in the data folder

## How it showed

By a test, in an attempt to break [days-copy-in-memory](days-copy-in-memory.md). Files of an archived day were emptied in the data folder, and the scrub found the day whole and fetched nothing.
The node went on claiming that day, and `may-destroy disk` would have counted it (R6).

## Cause

That fix dropped the copies of what a move removes, and of what the archive folder holds. But a day's lasting records go to a third store, which kept its copies. So did the store of blobs, for an archived day that had not been moved yet.

## Fix

Before the scrub reads an archived day, both stores of the data folder drop their copies in memory.

## Tests

replica: `TestTheScrubOfAnArchivedDayReadsTheDataFoldersFiles`. Before, both its cases printed `the node says that it has a day that is on none of its disks`. It shows the node's claim, and does not run `may-destroy`.

## Cost

Each time that the scrub begins an archived day, the latest batches are next read from their files. That was not measured. No format changed.

## The attempt to break it

By reading. Only a write fills those caches, and only once it is synced, so no read can put a stale copy back before the scrub comes to it. Nothing was found.
