# lost-history-votes-replayed: a lost history's votes can stall a group

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. A test in one process shows it. It has not been reproduced on a running network.

## Cause

A vote does not name its block's parent.

## Fix

Not tried.

## Tests

consensus: `TestALostHistorysVotesStallNobody`, expected to fail. One node passes on the lost history's precommits for the open height, and the group orders nothing for 90 s of a fake clock. It passes without the replay.
