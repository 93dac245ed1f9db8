# lost-history-votes-replayed: a lost history's votes could stall a group

## How it showed

The review of 0856bba found it by reading, and a test in one process showed it.

## Cause

A vote does not name its block's parent, and a node that has a quorum's precommits waits for their block for ever.

## Fix

The precommit that would complete a quorum counts only once the block is at hand, or more signers than could be Byzantine have sent their own. A replay then costs a round. No signed byte changes, so it holds under every version.

## Tests

consensus: `TestALostHistorysVotesStallNobody`. In `TestOtherFormOfBlock` each precommit now comes from its signer, so that the node still waits for the block.
