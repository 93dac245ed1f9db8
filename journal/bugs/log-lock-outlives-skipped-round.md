# log-lock-outlives-skipped-round: a node kept an old lock for good, and a bare quorum decided nothing

## How it showed

It was found by reading, and then shown by a test. One node locks on a block and is cut off. In a later round the other three prevote for another block, two of them lock on it, and the third stops.
When the first node comes back, the three that are left split their prevotes in every round. No node is Byzantine, so this broke the promise of progress, and with it promise 4.

## Cause

Tendermint releases a lock once a quorum has prevoted for something else in a later round. CometBFT applies that rule only as it adds a vote of a round that it has reached, or precommits in that round.
A node that is behind gets the quorum ahead of its round. A peer's repair sends the votes of several rounds together, so the node leaves that round before it has voted there. Later copies of the votes are duplicates, and are not looked at.

## Fix

Before each message, and before each that is replayed, the engine applies the same rule to every round after the lock that the node has reached (`releaseLock`). The rule is not changed, so neither is the argument for safety.

## Test

`TestALockIsReleasedByAQuorumInARoundThatIsSkipped` runs on a fake clock. It printed `never saw a decision`, in round 13. `TestLockSurvivesRestarts` and `TestLoneDecisionSurvivesRestarts` still show that a lock holds when it must.

## Cost

None that can be measured. A node that is locked in its present round, as is usual, looks at no round.
