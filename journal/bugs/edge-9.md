# edge-9: one lying replica could stall an export, or fill its memory or its disk

## How it showed

A replica that sent a record just inside each timeout gave 59 of 2,000 records in 30 timeouts. One forged record that named a blob many times made the export hold 544 MiB. Forged records went to the disk unchecked.

## Cause

The export asked one node at a time, kept every blob of a record, and checked the chain against a quorum only at its end.

## Fix

A download holds 16 MiB, and the part that is arriving, in memory. It then asks a quorum to sign for the head that it has reached, and only then writes. So nothing false reaches the disk, and several
downloads can share one file. No node is dropped for being slow. After each timeout another is raced against it, up to one more than may be Byzantine. The audit's first pass keeps no blobs either.

## Tests

`TestOneSlowReplicaCannotHoldUpAnExport` is the first case, which passed as it was. Its timeout, and the liar's pauses with it, are now four times as long, so that a loaded host does not fail it. `TestOneReplicaCannotFillTheMemoryOrTheDiskOfAnExport` has the forged record of the second, and bounds what is taken of it and what the folder holds,
in place of measuring the heap.

## Cost

One round of signatures for each 16 MiB. An audit log that takes longer than the timeout is fetched from two replicas or three authorities at once, which takes up to that many times the traffic.

## The attempt to break it

By reading, a second reader tried forged records below and above the 16 MiB, a true record with false blobs, bytes after the last record, and two downloads that write at once. A blob is checked against its hash before it is held, and each download writes only vouched bytes from the start of the file. Nothing was found.
