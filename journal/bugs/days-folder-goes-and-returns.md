# days-folder-goes-and-returns: a mount that went and returned still deceived the checks on it

## How it showed

By tests against [days-folder-changes-between-steps](days-folder-changes-between-steps.md), whose fix compared the folder at the path before and after each step.

1. The storage was away only while the next token was written. The mount point got that token, so its list from before the move counted when the storage was lost later.
2. It was away during a write of blobs, and again while they were read back. A blob was hidden in the mount point, and the write counted as done.
3. It was lost as a list was being saved. The mount point got the token. A moment later it would have got the list too, which a crash would have left there.
4. It came, took a move and went, between two looks by whoever keeps the list. The list in memory still counted.

In each case `may-destroy disk` could have counted a node that lacked history (R6).

## Cause

A check by path says nothing of the moment between two checks.

## Fix

The folder is opened, the open folder is compared with the one that is meant, and all else goes through that handle: the token, the lists, and the reading back of blobs.
A move reads its blobs back and gives the next token through the same handle. The store still writes by path, but a blob that went elsewhere is not found.

The cold storage also counts the folders that have lost the path, and the list in memory is void whenever that count has changed.

## Tests

All are in replica, and each failed before the fix. In the order above:

1. `TestAMountPointDoesNotGetTheNextTokenWhileTheStorageIsAwayForAMoment`
2. `TestAWriteFailsIfTheArchiveFolderAlsoGoesAndReturnsDuringItsCheck`
3. `TestAListIsSavedInItsOwnFolderThoughThatHasJustLostThePath`. It shows that nothing reaches the mount point, and makes no crash.
4. `TestAnArchiveFolderThatTakesAMoveAndGoesBetweenTwoLooksVoidsTheList`

## Cost

Within an archive folder, `segments` and `large` cannot be symbolic links to another place: a move then fails, and keeps its file. The folder itself may be one. No format changed.

## The attempt to break it

By test, a third reader had a move overtake the saving of a list, which is [days-list-overtaken-by-move](days-list-overtaken-by-move.md).
A mount that came while the store was indexing, which still goes by path, gave [days-stray-index-run](days-stray-index-run.md).
By reading, every handle is closed on every path, the lock of the token is always taken before that of the folder, and only the mover and the keepers of lists take it. So today's business waits for nothing new.
