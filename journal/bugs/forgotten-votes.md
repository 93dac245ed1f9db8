# forgotten-votes: a node on an old or empty disk may vote twice at one height

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. A test in one process shows it. It has not been reproduced on a running network.

## Cause

It cannot know whether it has voted at the open height. To abstain there would stop a group that needs its vote.

## Fix

Not tried.

## Tests

consensus: `TestAWipedNodeDoesNotVoteTwiceAtOneHeight`, expected to fail. A node prevotes for one block, loses its disk, passes its guard, and signs another prevote in the same round.
