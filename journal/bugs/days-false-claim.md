# days-false-claim: a node claimed archived days that it did not have

## How it showed

`may-destroy disk` counts the nodes that say that they have every archived day. A second reader found three ways in which a node said so wrongly, and wrote a test for each.

1. A move dropped the garbled blobs of a segment that could still be read, and removed the file. The node went on claiming their day.
2. A read of the archive folder that had ended late was kept after that folder had gone. The scrub would take it for proof that the next folder had the blob, and leave it out.
3. The folder changed, or a move gave a blob up, while the scrub was in the middle of a day. The scrub then entered that day as whole.

## Cause

A move counted only unreadable files as damage. And what had been read before a loss outlived it.

## Fix

A segment counts as damaged unless it consists of intact records alone. Late reads are forgotten with their folder. The scrub enters a day only if nothing was lost while it read it, and otherwise begins again.

## Tests

- blob: `TestAMoveSaysWhenItGivesUpAGarbledBlob`.
- replica: `TestALateReadOfALostArchiveFolderIsVoid` (before: `the empty folder is said to have a blob`), and `TestADayIsNotClaimedIfPartOfItIsLostWhileItIsScrubbed` (before: `the node says that it has the whole day`).

Each failed before its fix. They show the node's claim, and do not run `may-destroy`.

## Cost

A move cannot tell a torn end after a power cut, or damage that was repaired, from a loss. After moving such a file, the node reports missing days until it has read its whole archive.
A move still cannot see that a file was deleted, or cut exactly between two records. The scrub finds that. No format changed.

## The attempt to break it

A second reader found a fourth way, and showed it with `TestAListFromBeforeALossIsNotReadBack`. A move that had waited for the archive folder could give a blob up in the second before the list was read
back from that folder, and the list then brought every day back. Lists from before such a loss no longer count. By reading, no late read outlives its folder.

A third reader attacked that cure, which noted only in memory that the lists were outdated. A test showed that a crash brought the old claim back: [days-claim-after-crash](days-claim-after-crash.md).
Its fix replaces the note, and `TestAListFromBeforeALossIsNotReadBack` still passes.
