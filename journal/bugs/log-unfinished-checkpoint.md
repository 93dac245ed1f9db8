# log-unfinished-checkpoint: a start read the checkpoints that were never finished

## How it showed

`TestFailedWritesStopANode` failed in a full run: one authority never came back. The test links the names of unfinished checkpoints to `/dev/full`, and that authority had started again before the links were removed. It logged nothing more.

## Cause

Since [log-8](log-8.md), a start read everything in the folder of checkpoints that is no folder, and reading that device never ends. An unfinished checkpoint that could not be opened stopped the start too, though nothing needs it.

## Fix

An unfinished checkpoint is discarded without being read.

## Tests

`TestABadCheckpointIsNeitherUsedNorOffered` has a case that printed `too many levels of symbolic links` before the fix. The fault test is unchanged, and passes.

## Cost

None.

## The attempt to break it

By reading only. A second reader checked that `.tmp` is the only name under which a checkpoint is written before it is finished, that no finished one can have it, and that a file which was set aside is still left alone. Nothing was found.
