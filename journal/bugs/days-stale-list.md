# days-stale-list: a list under a mount made a node claim days that were on the lost storage

## How it showed

Seven authorities ran as real processes with `archive_dir` set, and days were archived before the storage was mounted. It was then mounted, the days moved to it, and it was taken away at all seven.
Ten seconds later each reported that it lacked no archived day, while the oldest outcomes could be read nowhere. `korvane status`, the alert and `may-destroy disk` all go by that figure, and it would have stood until the next daily scrub.
An archive folder that was restored alone from a backup did the same.

## Cause

A day enters the lists in both folders when it is archived, and its blobs leave the data folder later. The list in the mount point was true while they were still in the data folder.
Nothing made it void when they moved to another folder, and it was believed when the mount point showed again.

## Fix

The data folder has a random token, which changes before each file leaves it. The archive folder that took the file gets the new token first. Only the lists of a folder that has the present token count,
and any other folder's lists are removed before it is given the token. See [pairing.go](../../internal/replica/pairing.go).

To keep lists out of a folder without `this-is-the-archive` would have been less, but would not have covered a backup, or a mount at the default folder.

## Tests

replica: `TestAListFromBeforeAMoveNamesNoDay`. Before the fix both of its cases printed `the node says that it has a day that was moved to another folder`.

test/faults: `TestArchiveDirIsAbsentThenLateThenAwayAndBack` takes the same steps on real processes, but passed without the fix. The run above was that test with pauses of a few seconds, in which the lists are saved.

## Cost

Two small synced writes for each file that is moved, and a file named `pairing` in each folder. If either folder is restored from before the last move, every archived day counts as missing until the scrub has read it.

## The attempt to break it

By reading, a second reader followed a crash or a failed sync after each of the two writes, a full and a read-only archive folder, and either folder restored alone. Each leaves the folders paired with true lists, or unpaired.
No start waits for the token, and each worker has its own. By test, a mount that was lost between two steps gave a list or the next token to the mount point: see [days-folder-changes-between-steps](days-folder-changes-between-steps.md).
