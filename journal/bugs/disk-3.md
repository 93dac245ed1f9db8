# disk-3: a whole group stopped for lack of space after its disks had room again

## How it showed

The disks were full just as the log prepared its next file. Nothing was said. A megabyte of blocks later, with room again, all four replicas exited with `no space left on device`.

## Cause

The error waited in a channel until the file was needed, and was then taken for a present one.

## Fix

The first failure is logged. When the file is needed, it is made again, and only that second failure stops the node.

## Tests

- consensus: `TestAStoreDoesNotFailForADiskThatWasFullLongAgo`. Before: `the disk has room again, and the node would stop with: no space left on device`. It also shows that a disk which is still full fails the append.
- The first case, `TestNodesDoNotStopAfterFullDisksHaveRoomAgain` with `-mains 1s`, now passes on real ext4.

## Cost

After such a failure, one block waits for a write of 1 MiB.

## The attempt to break it

By reading: a spare that is short or whose sync failed, and a second failure. The spare is emptied and written afresh before it is renamed, and a failure of that stops the node with a present error. Nothing was found.
