# known-unbounded-log: the log had no bound while a state machine was stuck

## How it showed

By reading. The log is pruned only behind the state machines, so one that waited for ever let the log fill the disk.

## Cause

The log took blocks however far behind its readers were.

## Fix

A node neither votes nor fetches while more than 512 MiB of blocks wait for a state machine in its own process, and logs an error. It discards nothing, and goes on when the state machine does.
For a worker that is live and stuck, the council process goes on voting, and keeps at most 262,144 blocks before the point from which five other authorities could rebuild the shard.

## Tests

`TestALogTakesNoMoreBlocksWhileItsReaderIsStuck`, and the case "it is live, and stuck" of `TestTheLogIsKeptForAWorkerOrForItsRebuilding`. Both fail with the limit taken out.

## Cost

A node with such a backlog is lost to its group's log, where it would have gone on until its disk was full. If a whole group is stuck, its log stops at that point.
A standby shard that has taken over and is being rebuilt counts too, so its council process pauses if the log grows by that much before the rebuild ends.

## Cures that failed

On paper: pruning by the peers' bases. If most honest nodes are stuck, liars and one honest node could have them all discard the blocks that they need to go on.

## The attempt to break it

By reading only. A second reader looked for a state machine that needs more blocks in order to move on, which the pause would then hold for good. A state sync, a blob and a roster
all come from the peers beside the log, and earlier blocks are still fetched, so none was found. A standby that rests is not waited for.
