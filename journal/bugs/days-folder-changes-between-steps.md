# days-folder-changes-between-steps: a mount that came or went between two steps misled the node

## How it showed

By tests against [days-stale-list](days-stale-list.md) and [days-lost-during-write](days-lost-during-write.md). Storage that hangs and is then unmounted makes each of these moments long.

1. The storage was lost just before a list of days was saved. The mount point got the list and the token, and the node claimed days that were on the lost storage.
2. It was lost after it had taken a file's blobs, and before it was given the next token. The mount point got that token, so its list from before the move still counted, and the file was removed.
3. It went and came back within one write. A blob was hidden in the mount point, and the write counted as done.
4. It was mounted while the node opened the mount point. The node then read the storage through the mount point's empty index, and found nothing in it.

In the first three, `may-destroy disk` would have counted a node that lacked history (R6).

## Cause

Files are named by their paths, and these steps took the folder at the path for the one of the step before.

## Fix

A list is saved only while its folder has the path, and is removed again if the folder changed during the write. After a write of blobs, one blob of each file is read back by its path.
A move does that again once the token has changed, and keeps its file if it fails. A store is dropped if the folder changed while it was being opened.

These were checks, and no lock on the mount. A folder that went and returned twice could still deceive them, and so could a crash between the saving of a list in the wrong folder and its removal.
[days-folder-goes-and-returns](days-folder-goes-and-returns.md) closed both, and replaced the removal.

## Tests

All are in replica, and each failed before the fix. In the order above:

1. `TestOneArchiveFoldersListIsNotSavedInAnother`. No test reaches the removal after the write.
2. `TestAMoveGivesTheNextTokenOnlyToTheFolderThatTookTheBlobs`
3. `TestAWriteFailsIfTheArchiveFolderGoesAndReturnsDuringIt`. It writes two large blobs to have two places to pause, where a move writes one.
4. `TestAnArchiveFolderThatIsMountedWhileItsMountPointIsOpenedIsRead`

## Cost

A moved blob is hashed twice more, and a large one is read back twice. No format changed.

## The attempt to break it

By test, a second reader had the storage go and return at each step of a move, and lose the path as a list was saved. That confirmed that the checks could be deceived.
It also found two more ways, each of which needs the storage to go or to come only for a moment. All are [days-folder-goes-and-returns](days-folder-goes-and-returns.md).
