# days-silent-restore: a standby that was stuck in its first restore did not say why

## How it showed

By reading, in the attempt to break [days-standby-not-loaded](days-standby-not-loaded.md). A restore waits without end for a volume or a day's list that is lost here and that no peer can give.
A node is ready without its standbys, so nothing told the operator of that wait, though the process moves no history meanwhile.

## Cause

A state machine warns in the log when it has waited 30 s for a checkpoint, or for a blob that a block names. The fetches of what a checkpoint names had no such warning.

## Fix

They have the same warning, with the state machine and the blob. That covers every restore, and the lists that a state sync or a move reads.
As with the other two waits, the reason is in the node's log. `korvane status` reports a node that is not ready, and a shard that is not served, but nothing about standbys.

## Test

replica: `TestARestoreNamesTheBlobThatItIsWaitingFor`, on a fake clock, printed `the restore has logged 0 warnings, want 1`.

## Cost

One timer for each volume or list that is read. No format changed.

## The attempt to break it

By test: the fix's test fails without it, and passed 100 times under the race detector. By reading: the timer ends with its fetch, each fetch warns once, and the fetch's result is passed on unchanged.
