# log-1: honest authorities deleted their own logs after a power cut

## How it showed

Council processes that stood by for a shard came up before their workers. With one Byzantine authority, four honest ones emptied their logs for good,
called themselves ready at height 0, and the SDK reported an acknowledged trade as unknown.

## Cause

A state machine that needed pruned blocks, and found no checkpoint, had the log delete every block in order to fetch a longer log. Nothing said that the peers would give one.
The log's height fell with it, and the signing guard and the workers took that for the head of the log.
The same mistake was in two more places: a damaged block, and a missing file of blocks, each cost all the sound blocks after them.

## Fix

- `Log.Backfill` replaces `Refetch`. It asks for the blocks *before* the base, checks them against the hash in the first block that is here, and puts them in front. It deletes nothing, and works while the node votes.
- The store keeps the blocks on both sides of a gap, and the same backfill closes it. If no honest peer is known to have the missing block, it counts as pruned, and the state machine takes a checkpoint.
- `Log.Height` never falls, and a node is not ready while it has lost its last blocks.

## Tests

`TestCouncilProcessesThatStartBeforeTheirWorkersKeepTheirLogs` (test/faults) is the first case. Before the fix it printed
`the honest authorities' logs began at [225 209 202 197 225 219], and now begin at [0 0 0 197 197 0]` and `a trade that was acknowledged before the power cut is now unknown`. It now passes.
The tests in consensus/backfill_test.go and `TestANodeIsNotReadyWhileItsLogIsShort` cover the parts. They replace `TestRefetch`, which asked that a log be emptied on two peers' word and not on one's.

## Cost

One more request between nodes (`kindEarlier`). No format on disk changes, but files of blocks may now have gaps between them.

## The attempt to break it

By reading: files that overlap after passing damage, pruning beside a backfill, a crash in the middle of cutting a block out, gaps at different heights at every node, and a peer that gives true blocks from elsewhere. None loses a block or leaves a gap that a peer could close.
By test: a start still discarded up to a file of sound blocks behind a damaged one, in order to fetch them again. That is fixed in [disk-sound-blocks-dropped](disk-sound-blocks-dropped.md).
