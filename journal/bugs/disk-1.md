# disk-1: a reboot erased acknowledged deposits after a failed sync (also sync-5)

## How it showed

The pool under a ledger's four thin volumes was full for a moment. The replicas stopped, were started again, and acknowledged 20 deposits. After a reboot all 20 were gone, and the ledger never voted again.

## Cause

After a failed sync Linux keeps the pages and marks them clean. The restart read the block from the cache, and its own sync wrote nothing. After the reboot the block was zeros, and all that followed it was dropped.

## Fix

`openStore` writes the blocks that it has checked in the last file to a new file, syncs that, and renames it into place. It uses the very bytes that it checked, since clean pages may be evicted at any time. Older files are not touched.

The same mistake was looked for in every other file that a node writes. See [disk-restart-elsewhere](disk-restart-elsewhere.md).

## Tests

- consensus: `TestABlockWhoseSyncFailedIsNotTakenForSynced`. Before: `block 3 was stored, and after a reboot the log ends at 1`.
- The first case, `TestWhatIsAcknowledgedAfterAFailedSyncIsOnTheDisk` in test/faults with `-mains 1s`, now passes on real ext4, for a power cut and for an orderly reboot.

## Cost

A start writes one whole file of blocks, about 1 MiB, where it wrote only that file's empty end. It needs that much free space. No format changed.

## The attempt to break it

By reading: a failed sync or a power cut at each step of the rewriting, a second start, a last file with no sound block, and a block whose damage moves the end of the log to another file. The new file has its name only once it is synced, so none of these loses a block.
By test: the rewriting dropped the sound blocks behind any damage in the last file. That is [disk-sound-blocks-dropped](disk-sound-blocks-dropped.md).
