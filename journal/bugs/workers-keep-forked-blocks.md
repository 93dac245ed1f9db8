# workers-keep-forked-blocks: a worker mixed a fork's blocks into the true history

## How it showed

The seventh hunt started the council processes on old disks while the ledgers were down, and then gave them their true ones. The untouched workers had taken the fork's blocks. Its trades were settled, or settlement stopped.

## Cause

A worker followed its council process's log by height alone.

## Fix

Each reply names the council process's run and its blocks' hashes. A worker keeps the highest block's hash, and takes nothing from a new run that lacks it. It offers no shard meanwhile, and says why. It saves that hash once a second, and cannot compare one that has been pruned.

## Cost

A look at the log for each reply, and a small file written each second while the log grows.

## Tests

`TestAForkOfTheCouncilGetsIntoNoWorkerAndNoLedger`.
The first script waited for the fork to run and be called "other history". A copy that also takes a fork which never starts, or is called "lost history", passes.
