# log-2: one peer, or a retired key, that trickled old blocks kept a node from catching up

## How it showed

A node was behind its honest peers' pruning. One peer had kept everything, and gave one true block in each call, so the node never skipped ahead.
The peer could also claim a base just past the next block, and a retired key could do the first to its own successor.

## Cause

The node took blocks from anybody who claimed the next one, and skipped only to the lowest base above it.

## Fix

Before it chooses a peer, the node raises the height that it asks for to the (f+1)-th highest base among the members. An honest one has pruned that far.
A retired key has no say in that, and a liar can move it only within the range of the honest bases.

## Tests

`TestAPeerThatKeepsOldBlocksCannotStopANodeFromSkippingAhead` and `TestARetiredKeyCannotStopItsSuccessorFromCatchingUp` printed `after 30s nothing is ordered` in all three ways.
`TestAReplicaReturnsThoughAPeerTricklesItOldBlocks` (test/faults, the first case) printed `titlenet/3 is at height 98, and its honest peers have blocks 409 to 488`. All now pass.

## Cost

A node may do a state sync though some honest peer still had its next block.

## The attempt to break it

By reading only. A second reader tried a liar together with an honest peer whose base is high for a moment because of a damaged block. The node then skips further than it need, but it gets the blocks in between from behind, and nodes that are past the gap do not follow it.
A liar can still set the pace through blocks that are in doubt after two handovers and that only one honest peer has kept, but those are finitely many. Nothing that stops a node was found.
