# log-lone-lock-doubles-the-wait: one locked node can hold up a bare quorum for minutes

**This bug is open. It delays a group, and nothing is lost.**

## How it showed

It showed in the random Byzantine schedules that were run against [log-rounds-begin-apart](log-rounds-begin-apart.md#the-attempt-to-break-it), and is older than that fix.
Byzantine nodes complete a quorum of prevotes at one honest node alone, which locks on the block. They then fall silent, so that every honest node's vote is needed.
One schedule took 74 s to decide, and an [earlier one](log-lock-outlives-skipped-round.md#the-attempt-to-break-it) 139 s. Where the locked node's turn to propose was missed, a height took ten minutes or more.

It strains F1, by which five honest authorities that reach each other make progress whatever the others do, and promise 4, by which a quorum resolves a ledger's lock.
Neither names a time, and the group does decide once the locked node's proposal reaches all the others in time. But the delay can be longer than a cycle of five minutes.
[PROMISES.md](../../docs/PROMISES.md#from-the-proposer-of-a-block) also says that a late block, or none, costs the round's timeout. Here one lost block costs a whole turn of the group, which is 141 s in the test.

## Cause

The locked node prevotes only for its own block, and the others are too few to decide another or to release its lock. A repair brings them the quorum of prevotes, but only after they have left that round.
CometBFT takes a block as the one to propose again only while it is in the round of that block's quorum. So the others go on proposing new blocks, and only the locked node's turn can decide.

In every round until then the prevotes are split, and each node waits for the silent ones. `timeouts` takes that for a wait that was too short, and doubles it, up to five minutes (`maxTimeout`).
Each further turn of seven rounds thus takes up to 128 times as long as the one before.

## Test

`TestABareQuorumWithOneLockedNodeSoonDecides` runs seven nodes on a fake clock, and is expected to fail. One proposal of the locked node is lost, and every other message after round 0 arrives at once.
It prints `five honest nodes decided nothing in 20s`. That limit is the test's own. With no limit they decided after 143 s, and after 1.9 s if no proposal was lost.
It failed as expected in 576 runs of 576, on one processor and on four, and 140 of those were under the race detector. One loop of 200 was stopped by its own time limit after 186 of them.

## What is left to try

No cure was tried. The bug was understood too late for a change of the consensus to be tested and attacked. These might work:

- A node that learns of a quorum of prevotes from an earlier round could propose that block in its turn, if it has the block or can fetch it. Any honest proposer's round could then decide.
- The wait for prevotes could grow only when a prevote has really come after it ended. A Byzantine node can send such votes on purpose, so it would have to take more late voters than can be Byzantine, or grow slowly otherwise.
  The wait must still grow enough for a slow link.
