# fork-after-pruning: a fork that had pruned its blocks was not found

## How it showed

The review of 0856bba found it by reading. A node that could compare no block took the fork for its own history, and the fork's nodes took a lost head for their own.

## Cause

No block's hash was kept once it was pruned.

## Fix

The log keeps eight bytes of each pruned block's hash, for 8 million blocks. That takes up to 100 MB, and lasts for days at the highest rate of blocks. To keep all would add up to 25 GB a year to the data folder.
Heads and counterfoils are held against those. Before a node skips pruned blocks, it asks its peers about its own last one, heeds none that differs, and reports the fork.

The first build wrote those files in place. The simulation's fault "disks rot" then made a node fail at every start, on one bad page. They are now replaced whole.
It also fetched the next block while it waited for those answers. A liar that trickled old blocks then kept the question changing, and `TestAReplicaReturnsThoughAPeerTricklesItOldBlocks` failed. It now waits.

## Tests

consensus: `TestAForkIsFoundThoughItHasPrunedAllThatCouldBeCompared`, and replica: `TestAHeadIsComparedThoughItsBlockIsPruned`. They replace `TestAForkIsFoundThoughTheHeadsBlockIsPruned`, whose made-up log could not have the fix.
