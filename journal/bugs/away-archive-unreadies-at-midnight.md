# away-archive-unreadies-at-midnight: a node whose archive was away stopped being ready when it archived the next day

## How it showed

`TestArchiveDirIsAbsentThenLateThenAwayAndBack` failed once in CI, with six of seven authorities not ready. Repeated on busy cores, it failed once in 18, with one not ready.
All seven lose their storage there, so as a rule no peer has anything to give. It fails if one has not yet moved a day that another has. With one authority's storage left in place, it failed at once, with the same report.

## Cause

The fix of [ready-without-history](ready-without-history.md) told storage that is away from a rebuild by the data folder's list of archived days. That list is about the folder that is at the path now, and is written anew with the next day that is archived.
From then on the node seemed never to have had the older days. So `/readyz` said 503 from the first midnight without the storage until its return, against what OPERATING.md says.

Reading the code gave a second case. With a bare mount point, a node was not ready until it had asked its peers for every day. If shared storage is lost, that takes a whole group out of service for a second for each archived day.

## Fix

Only a state sync can leave a node with archived days that it has never had. It now writes `unfetched-days` before it saves such a checkpoint, and the scrub removes that once it has stored them all. A first form removed it [too soon](given-up-once-ready-for-good.md).
Without that file, missing days count only while marked storage is there to take them. The guess from the list is gone.

A kill between the file and the checkpoint leaves a file that the next round removes. A node that an earlier release had half rebuilt has no file, and is ready if its storage is away, as it was under that release.

## Cost

One synced, empty file for a state sync that passes archived days, and one `stat` every 2 s. Neither is on the path of a cycle, and neither was timed.

## Tests

replica: `TestANodeWhoseArchiveIsOnlyAwayIsReady` (both cases fail without the fix), `TestANodeThatCannotStoreWhatItsPeersGiveIsNotReady`, `TestANodeIsNotReadyUntilItsNewStorageIsFilled`, `TestOnlyAStateSyncPastArchivedDaysLeavesAnyUnfetched`. The fault test is unchanged.
