# log-late-precommit-stops-height: one Byzantine node could stop a group's log for good

## How it showed

It was found by reading, and then shown by a test. A Byzantine proposer keeps its block from one honest node, and the other two precommit it. The Byzantine node holds back its own precommit, and lets some rounds fail.
It then gives that precommit to the node that lacks the block, and falls silent. Nothing more was decided, though the three honest nodes heard each other. That broke the promise of progress, and with it promise 4.

## Cause

A node that has a quorum's precommits for a block waits for that block, and votes no more. The others then have no quorum, and never leave their round. They have the block, and would decide it if they saw those precommits.
But a repair sent only the votes of the latest rounds, and of the last quorum of prevotes.

## Fix

A repair also sends the votes of the round whose block the node is waiting for. An honest node that precommitted that block is still locked on it, so it decides, and the others fetch the block from it.

## Test

`TestPrecommitsOfAnOldRoundReachThoseWhoHaveTheBlock` runs on a fake clock. It printed `never saw a decision`, with one node at the step of the commit and two at that of the prevote.

## Cost

A node in that state adds two short messages to each repair.

## The attempt to break it

It found nothing. By test, the random schedules of [log-lock-outlives-skipped-round](log-lock-outlives-skipped-round.md) also completed the precommits of old rounds at single nodes, at later heights, around restarts and during handovers.

By reading, a hostile peer gets one repair in 50 ms, as before, and that now has twelve messages of votes at most, where it had ten. Only a true quorum of precommits sets the extra round. The receiver verifies a round's
majority once, and hands each peer's copy of a vote to the consensus once, so a repeat adds nothing to its WAL. A quorum of a later round can draw CometBFT out of its wait for the block. It keeps the round of the commit then, so those precommits are still sent.
