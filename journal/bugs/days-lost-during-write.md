# days-lost-during-write: a write that outlasted its mount went to the mount point, and counted as done

## How it showed

By reading, and then by a test. The archive's storage hung in the middle of a move, and was unmounted. The write went on into the mount point and succeeded, so the move would have removed the data folder's copy.
The mount's return would then have hidden this node's only copy of those blobs. The peers' copies were not affected.

## Cause

The folder and its file `this-is-the-archive` were checked only before a write, and the store names its files by their paths.

## Fix

Both are checked after the write too. If the folder has changed, the write fails, the blobs stay in the data folder, and the move is tried again.

## Tests

replica: `TestAWriteFailsIfTheArchiveFolderIsReplacedDuringIt`. Before the fix it printed `the blob went to the mount point, and would now leave the data folder`. No test reaches the second look at the file, which covers a change just before the write.

## Cost

One or two more `stat` calls for each write to the archive folder.

## The attempt to break it

By test, a second reader took the folder away and brought it back within one write, which passed. The same mistake was in the saving of a list, the change of the token and the opening of the folder.
All four are fixed in [days-folder-changes-between-steps](days-folder-changes-between-steps.md).
