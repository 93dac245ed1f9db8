# forgotten-votes: a node on an old or empty disk could vote twice at one height

**This bug is open in part.**

## How it showed

The review of 0856bba found it by reading, and a test in one process showed it.

## Cause

It cannot know whether it has voted at the open height, and voted there as soon as it had caught up.

## Fix

At each start it [recalls its votes from its peers](../92a-votes-and-seats.md#forgotten-votes), and stands by them and by their lock. If it was behind, it also leaves two heights to the others, unless they cannot decide them.
That costs a round trip at each start, and up to 2 s beside a peer that is silent.

A vote that reached only nodes which are down or Byzantine stays lost. No fix is possible there that lets a ledger go on with one replica down and one rebuilt, so the node still counts against the fault budget for that height.

## Tests

consensus: `TestAWipedNodeDoesNotVoteTwiceAtOneHeight`, `TestAWipedNodeThatIsNeededCastsTheSameVoteAgain`, `TestNodesOnOldDisksStandByTheirPrecommits` and `TestAWipedNodeVotesIfTheOthersOnlySayThatTheyDo`. `TestAWipedNodeStandsByAVoteThatNoPeerRecalls` is expected to fail.
