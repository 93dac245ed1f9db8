# log-6: a council process stopped netting while its standby shard was rebuilt

## How it showed

A worker died, and its council process took the shard over. With two other authorities down, no cycle settled until that shard had fetched all the history that it had missed.

## Cause

The collector always waited for a shard in its own process, and asked the peers only in place of a worker.

## Fix

It asks the peers while the local shard has not caught up, or is over 256 blocks behind, and has not closed the cycle. A shard that keeps up is used as before, so no cycle gains a round trip.
A process that *starts* as the holder still votes only once the shard has caught up, as promise 17 says.

## Tests

The first case printed `no cycle settled for 30s after authority/6 had lost its worker`. It is now `TestAStandbyOnAThinLineTakesOverWithinSeconds` (test/faults), and no longer needs this fix, since [a standby follows the log](sync-batch-on-stopped-workers.md).
`TestACouncilProcessNetsWhileItsStandbyShardIsRebuilt` keeps a standby behind by giving it no batch. Without the fix it printed `gave up waiting for the cycle to settle before the standby has its terms`. It passed 20 times in a row on a host with several times more work than cores.

## Cost

While a shard is behind, its terms cross the link once more.

## The attempt to break it

By reading only. A second reader tried all authorities rebuilding at once, and peers that are too distant to agree in time. The collector then goes back to its own shard as soon as that has closed the cycle, so it is never worse off than before.
A chunk from the peers still needs three equal hashes. Nothing was found.
