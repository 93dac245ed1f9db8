# days-stray-index-run: a mount point's index run hid the storage's blobs

## How it showed

By a test against [days-folder-goes-and-returns](days-folder-goes-and-returns.md). The node was opening a mount point that had a segment of its own, as a refill from the peers leaves, when the storage was mounted.
The run that indexed that segment was written into the storage's index. The storage's own segment of that number then counted as indexed, and none of its blobs could be found, even after a restart.
They were still on the disk, but the node said that it had their days (R6) until the scrub came to them and asked the peers.

## Cause

The index goes by paths, and a run said only which numbers of segments it covered. Every folder has the same numbers.

## Fix

A run also has the name of each segment that was read for it, and that name has the segment's random mark. A store that opens looks up each of its segments that the index counts.
If one is lacking it rebuilds the index, or, if it may only read, does as it would with a lost one.

To write the index through a handle was considered first. That would have changed every index in the data folder too, and would not have mended an index that is restored beside other segments.

## Tests

blob: `TestARunThatStrayedFromAnotherFolderHidesNoBlob`. Before the fix both of its cases printed `the storage's blob is hidden by the mount point's run`.

## Cost

Opening a store takes one lookup for each segment, and the names lie together in each run. The index of blobs has one more short record for each segment, and one that was written before is rebuilt once.
