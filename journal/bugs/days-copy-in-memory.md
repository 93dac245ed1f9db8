# days-copy-in-memory: a copy in memory passed for archived history

## How it showed

By a test, in an attempt to break [days-stand-in](days-stand-in.md). A node moved a day, and lost its archive folder without a restart. It would have moved the next day to the empty stand-in.
Its scrub also found the lost day whole, and so fetched nothing. `may-destroy disk` counts the nodes that say that they have every day, so it could have said yes to the last real copy.

## Cause

A store of blobs keeps the last 32 MB that it wrote in memory, and went on giving them after their file had been moved. A quiet node writes less than that in all the days until one is archived.
The archive folder's own store did the same for files that had been emptied under it. The earlier tests opened the stores anew after the move.

## Fix

A move drops the copies in memory before it removes a file. The archive folder's store keeps none.

## Tests

replica: `TestACopyInMemoryDoesNotPassForArchivedHistory`. Before: `the next day could be moved to an empty stand-in`, and `the node says that it has a day that is on none of its disks`.
With only the first half of the fix, its case of emptied files still fails. It shows the node's claim, and does not run `may-destroy`.
Thirteen tests of archived days in test/faults, with the two of `may-destroy` among them, were run after the fix, and passed.

## Cost

During a day's move, the latest batches are read from their files and not from memory. No format changed.

## The attempt to break it

A second reader looked for other copies in memory, and a test showed two: the store of lasting records, and the store of blobs before a day's move. See [days-scrub-reads-memory](days-scrub-reads-memory.md).
