# log-7: with a worker, a log that had lost its first blocks was never repaired

## How it showed

The council's checkpoint was past a lost file of blocks, and the shard's was not. The shard stayed unserved, though every peer had the blocks.

## Cause

Only the worker met the gap, and it had no way to say so. The council process could not have helped once it voted, since its repair began by emptying the log.

## Fix

The backfill of [log-1](log-1.md) is safe while the node votes, and a worker asks for it with `TopicBackfill`. The message is heard only from the authority's own processes, and holds for 5 s.

## Tests

`TestAWorkerCatchesUpThoughItsAuthoritysLogHasLostItsFirstBlocks` (test/faults) is the first case. It printed
`authority/6 is ready (true) at height 124, and nothing answers for its shards [0]`, and now passes. See also `TestLostFirstBlocksArePutBackWhileTheNodeVotes`.

## Cost

One more message from a worker to its council process.

## The attempt to break it

By reading: a request that is never renewed, one for a height that was really pruned, and a peer that answers with one block at a time. A request lapses after 5 s, and every answer is proved by the block after it, so the most that a peer can add is true history, which is pruned again. Nothing was found.
