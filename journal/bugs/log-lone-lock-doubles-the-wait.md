# log-lone-lock-doubles-the-wait: one locked node can hold up a bare quorum for minutes

**Fixed. It delayed a group, and nothing was lost.** The first two sections describe it as it was.

## How it showed

It showed in the random Byzantine schedules that were run against [log-rounds-begin-apart](log-rounds-begin-apart.md#the-attempt-to-break-it), and is older than that fix.
Byzantine nodes complete a quorum of prevotes at one honest node alone, which locks on the block. They then fall silent, so that every honest node's vote is needed.
One schedule took 74 s to decide, and an [earlier one](log-lock-outlives-skipped-round.md#the-attempt-to-break-it) 139 s. Where the locked node's turn to propose was missed, a height took ten minutes or more.

It strains F1, by which five honest authorities that reach each other make progress whatever the others do, and promise 4, by which a quorum resolves a ledger's lock.
Neither names a time, and the group does decide once the locked node's proposal reaches all the others in time. But the delay can be longer than a cycle of five minutes.
[LIMITS.md](../../internal/COSTS.md#from-the-proposer-of-a-block) also says that a late block, or none, costs the round's timeout. Here one lost block costs a whole turn of the group, which is 141 s in the test.

## Cause

The locked node prevotes only for its own block, and the others are too few to decide another or to release its lock. A repair brings them the quorum of prevotes, but only after they have left that round.
CometBFT takes a block as the one to propose again only while it is in the round of that block's quorum. So the others go on proposing new blocks, and only the locked node's turn can decide.

In every round until then the prevotes are split, and each node waits for the silent ones. `timeouts` takes that for a wait that was too short, and doubles it, up to five minutes (`maxTimeout`).
Each further turn of seven rounds thus takes up to 128 times as long as the one before.

## Cure

No voting rule and no message has changed, so it works beside nodes of 49ec826.

1. A proposer offers the block with the latest quorum of prevotes, even if it learnt of that quorum late (`backed.go`).
2. The waits for votes are bounded by a figure that grows by 50 ms a round.
3. The wait for a proposal grows by half, instead of doubling, for two rounds of *each* turn of seven. Byzantine proposers have those in every turn, and only the first was allowed for.

## Tests

`TestABareQuorumWithOneLockedNodeSoonDecides` is the case above, which took 143 s. In `TestRandomByzantineSchedulesEndWellWithinACycle`, Byzantine nodes give one honest node a lock at the last moment of a round,
again and again, and for up to 15 rounds every proposal also misses two honest nodes. These are single runs of 300 schedules on a fake clock, with a limit of 60 s:

| code | over the limit | median of the rest |
| --- | --- | --- |
| before | 45 | 4.3 s |
| change 1 alone | 31 | 3.4 s |
| change 2 alone | 2 | 4.8 s |
| changes 1 and 2 | 3 | 3.8 s |
| 1 and 2 at every other node, and the old rules at the rest | 30 | 4.1 s |
| all three | 0, and the worst took 53 s | 3.8 s |

The three that 1 and 2 left were still losing proposals, or had only just stopped, and that led to change 3. A first version of the schedules gave the lock at a random moment, and lost each proposal at one node.
It told nothing apart: the old code's worst was 12 s.

No bound is proved. While proposals between honest nodes keep being lost, the wait for them still doubles, as a slow link needs.

## The attempt to break it

Change 2 opened another stall. Two Byzantine nodes vote for no block as each round begins, so the near nodes give it up before the votes of two distant honest ones arrive. Only a longer wait ends that.
So from round 15 the bound also doubles every four rounds. These are single runs of seven nodes on a fake clock, and `TestByzantineHasteCannotShutOutDistantNodesForACycle` keeps the second row:

| delay each way | the timers of 49ec826 | steps alone | now |
| --- | --- | --- | --- |
| 1 s | 28 s | 55 s | 41 s |
| 2 s | 37 s | over 150 s | 90 s |
| 3 s | 116 s | over 150 s | 98 s |

That is the time for one block, so over such links the attack still costs a cycle. The 300 schedules end by round 16, and are as before: a median of 3.8 s, and 52 s at worst.

No test failed without change 1, and `TestAnotherNodeProposesTheBlockOfALoneLock` now does. By reading, it sets only what a proposer offers, and no vote depends on that.
