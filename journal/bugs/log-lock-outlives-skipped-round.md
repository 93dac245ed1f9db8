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

## The attempt to break it

**It found one bug,** a data race at a restart ([log-lock-release-races-start](log-lock-release-races-start.md)). It found no fork, no second signature and no lasting stall.

By reading CometBFT 0.38.27:

- The condition is the one in its `addVote`: a quorum of prevotes for another hash, in a round after the lock and no later than the node's own. Once a block can be decided in a round, more honest nodes than could be Byzantine
  are locked on it in that round or a later one. The first later quorum for anything else would need one of their prevotes, so there is none, and none of those locks is released. This holds whenever the rule is applied.
- A replay releases a lock before the same record as the first run did, since both do so before messages and neither before timeouts. A precommit for a block syncs the WAL, so a replay comes back to that lock.
- The valid block is left alone, as CometBFT leaves it when it unlocks. Comparing by hash is enough, because `decodeProposal` admits one form of each block.
- The signer is not touched, and it alone rules out a second signature.
- A message costs one look-up for each round since the lock, and only a quorum can add a round.

By test, about 4,000 random schedules ran on a fake clock, in groups of four and seven. As many nodes as the group tolerates equivocated in proposals and votes, and chose what each honest node saw. Each schedule covered two to five heights.
Two in three had restarts, one in three had power cuts, and one in three had a handover. They checked that no two blocks could have been decided, that no lock was broken, that nobody signed twice, and that a bare quorum decided
once it was connected. `releaseLock` released a lock about 300 times in them, counting replays. The harness was exploratory and is not kept. It did catch wrong versions of the rule:

| version | schedules that failed |
| --- | --- |
| A quorum of an earlier round also releases the lock. | 96 of 226, with broken locks and with two blocks that could be decided |
| Split prevotes also release it. | 188 of 300, in the same ways |
| There is no `releaseLock`. | 2 of 904, with no decision in ten minutes |

`TestOnlyALaterQuorumForSomethingElseReleasesALock` now fails for each of the first two, and for a version in which a quorum for the locked block releases it.

One schedule missed the harness's first limit of two minutes, and decided after 139 s when it was given longer. One node of a bare quorum of seven was locked, and Tendermint then has to wait for that node's turn to propose.
That came seven rounds later, and the wait for prevotes doubled in each of them. The next slowest that was timed took 75 s.

Five of the suites in test/byzantine passed with real processes: `TestByzantineNodesWithinTheBudgetChangeNothing`, `TestWithholdingEachKindInTurnChangesNothing`, `TestANodeRebuildsAmongByzantineNodes`,
`TestJunkIsNotKeptAndItsProposerIsReported` and `TestJunkCannotKeepAReplicaThatRestartsFromCatchingUp`. They ran before the race was fixed.
