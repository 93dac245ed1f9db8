# days-first-move: the first move of history took an empty mount point for the archive

## How it showed

By reading, and then by a test. If the storage was not mounted when the first day was archived, that day went to the mount point, and the mount would hide it. Had that happened at every node,
no node could have read the day until an operator looked under a mount. The rule of [days-stand-in](days-stand-in.md) had a second gap: one blob from a peer, which might still have it in its data folder, made a mount point pass for the archive.

## Cause

New storage and its mount point are both empty folders. Only the operator knows which is which.

## Fix

Where `archive_dir` is set, a move needs a file named `this-is-the-archive` in it. The runbook and `node.toml` say so. The same name replaces `begin-anew`. The default folder is inside the data folder, and keeps the earlier rule.

## Tests

replica: `TestHistoryIsMovedToAFolderThatWasSetOnlyIfItIsMarked`. Before: `the first day was moved to the empty mount point`.
test/faults: `TestArchiveDirIsAbsentThenLateThenAwayAndBack` came later, and sets `archive_dir` on real processes. A variant of it found [days-stale-list](days-stale-list.md).

## Cost

One more step for an operator who sets `archive_dir` or replaces its storage. Until it is done, the data folder grows, and the node logs what to do every 10 s.

## The attempt to break it

By reading only. A second reader followed the runbook's steps for a first start, a backup, a lost disk and a replaced node: each keeps the file or is covered by the step that makes it, and the units may write where the runbook puts it.
The shipped units set no `archive_dir`, and the days of test/independent use the default folder, so neither needs the file. Nothing was found.
