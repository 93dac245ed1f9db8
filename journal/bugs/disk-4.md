# disk-4: `Put` called a blob synced that was not on the disk

## How it showed

A process ended between the write of a blob and its sync. The next start failed at its own sync, and the one after that succeeded. `Put` then found the blob and wrote nothing, and after a reboot it was missing.

## Cause

`Open` relied on a sync, which writes nothing once an earlier one has failed.

## Fix

Before `Open` indexes the last segment, it writes each intact record of the last round over itself, and syncs. No other segment can hold an unsynced record, so a rebuild of the index writes to no history. The file keeps its time, by which it is later archived.

## Tests

- blob: `TestOpenWritesTheLastRoundAgainAndNoHistory`. Before: `the last round has 1048576 bytes and history 2097152, and Open wrote 20752`.
- The first case, `TestABlobThatIsPutAfterAFailedSyncIsOnTheDisk` with `-mains 1s`, now passes on real ext4.

## Cost

A start reads and hashes the last segment twice (32 MiB at most), and writes about 4 MiB of it at most. No format changed.

## The attempt to break it

By reading: a failed sync during the rewriting, a second start, the largest round, a blob that is twice in a segment, and a lost index. The segment is indexed only after the rewriting has succeeded, so the next start does it again.
The same reader of segments gave up sound blobs after one failed read, which a test showed: see [disk-unreadable-elsewhere](disk-unreadable-elsewhere.md).
