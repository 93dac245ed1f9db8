# disk-2: the record of a handover was lost after a failed sync, and never made again

## How it showed

The sync of `log/terms/N` failed at all four replicas. They restarted and went on. After a reboot none had the period, so none voted, though the block was on every disk.

## Cause

The file was written in place under its final name. A restart read it from the cache and never wrote it again. Only peers could replace a missing one.

## Fix

The file gets its name only after its contents are synced, and a start syncs the folder. So good copies are never rewritten. A start also makes a missing or damaged period again from the stored blocks.

## Tests

- consensus: `TestAPeriodWhoseSyncFailedIsNotTakenForSynced`. Before: `the period was noted, and is gone after a reboot`.
- consensus: `TestPeriodsThatNoNodeHasAreMadeAgainFromTheBlocks`. Before: `the node knows of 0 handovers, and its blocks hold 2`.
- The first case, `TestALedgerOutlivesAHandoverThatItFailedToSync` with `-mains 1s`, now passes on real ext4.

## Cost

A start bisects the stored blocks, which is about a dozen reads, and syncs one more folder. No format changed.

## The attempt to break it

By reading: a failed sync of the new file or of its folder, a second start, an empty store, and a block that is stored before its period. None loses a period.
A lost period is made again only from the blocks after the last gap. One whose block lies before a gap comes from a peer, as it did before.
