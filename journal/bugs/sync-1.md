# sync-1: one proposer's junk kept an honest replica on a slower link behind

## How it showed

A Byzantine replica filled its blocks with 2.7 MB of junk, and signed no receipt. The log grew by 28 Mbit/s, so an honest replica that restarted behind 20 Mbit/s never caught up, and settlement crawled.

## Cause

Honest nodes voted for any signed block, and nothing limited a maker's bytes a second.

## Fix

After each block, the state machines report how many of its bytes had no effect. That covers stale copies of true entries as well as junk, and a worker passes its figure to its council process.
A node prevotes nil for a new block that would take its maker past 8 MiB, plus twice the (f+1)-th highest figure of the group. Figures halve every five minutes.

Since the limit is relative, a node never turns down more than f makers, however much honest ones are made to waste. It only chooses a prevote: a block that a quorum has
prevoted for is accepted when it is proposed again, and a decided one is always taken.

A node that has restored a checkpoint still fetches from its peers' oldest block. That is at most two checkpoints' worth more, and the log no longer outruns it.
Empty blocks are paced apart from this: see [peers-empty-blocks](peers-empty-blocks.md).

## Tests

`TestJunkCannotKeepAReplicaThatRestartsFromCatchingUp` (test/byzantine) is the first case, at 20 Mbit/s.
With the rule turned off it printed `no new cycle has settled`, after 142 MB and 8 skips ahead. With it, a cycle settles 18 s after the replica comes back.
At first the replica stayed away until the junk had the log pruned. That now takes too long to wait for: in nine minutes the log grew by 16 MB. So it comes back after 30 s,
and in a second case the honest nodes take checkpoints more often, and it comes back once the log is pruned (16 s, with one state sync).
consensus/waste_test.go covers the rule and the exception, and `TestStaleEntriesAndJunkCountAsWaste` the count.
With the rule, `TestJunkIsNotKeptAndItsProposerIsReported` had only a twentieth of its 200 MB ordered, and no longer tried the bound on the log. Its honest nodes now run without the rule.

## Cost

A maker that is over its allowance loses its turns, each of which costs a round. Workers send one more kind of message, `TopicBlame`.

## The attempt to break it

A second reader looked for bytes that no state machine counts, and found some: no ledger reads handovers, so junk in that form was free. It counts now, and the last case of
`TestStaleEntriesAndJunkCountAsWaste` failed before. By reading, a node that is locked still prevotes for its block, a block that is proposed again brings its quorum with it,
and figures only fall while nothing is decided, so the rule cannot stop a group for good.

Another reader went through every kind of entry for padding that counts as effective, and found none. By test, that reader showed that empty blocks alone outgrow a thin link, which is [peers-empty-blocks](peers-empty-blocks.md).
By reading, a liar that forwards entries with no effect to one honest node can bring that node to its allowance, and so cost it turns. Its entries still reach the other proposers, and no more than f makers are ever turned down.
