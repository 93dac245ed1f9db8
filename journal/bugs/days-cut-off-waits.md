# days-cut-off-waits: a node that was cut off for days waited for an archive folder

## How it showed

By reading the fix of [days-replay-waits](days-replay-waits.md), and then by tests. A node was cut off in the middle of a recent block, for so long that the peers archived what it named. With their archive folders away, it waited for ever.
So did a node that was cut off while it fetched the history of a checkpoint.

## Cause

Whether a block might be given up was decided once, when it was begun. A checkpoint was never given up.

## Fix

The question is asked again every 10 s, for as long as a block or the fetch of a checkpoint's history takes. What has been fetched is kept.

## Tests

replica: `TestABlockThatGrowsOldWhileItWaitsIsGivenUp` and `TestACheckpointThatGrowsOldWhileItIsFetchedIsGivenUp`, in simulated time. Before, each waited for all its four days.
They also demand that nothing is given up in the first two days. The cut was not run on real processes.

## Cost

A timer for each block. A fetch of history that takes three days goes on with a later checkpoint. A node whose clock is days ahead may change to each new checkpoint, and drops the replies that are under way when it does. No format changed.

## The attempt to break it

By reading only. Every block's context now ends with the block, so a second reader looked for work that outlives one, and found none: the council's job only waits on it.
A block that ends just as it is given up counts as applied, and a checkpoint that is given up is not written. Nothing was found.
