# fork-after-pruning: a fork that has pruned its blocks is not found

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. A node that can compare no block takes the fork for its own history.

## Cause

No block's hash is kept once it is pruned.

## Fix

Not tried.

## Tests

`TestAForkIsFoundThoughTheHeadsBlockIsPruned` is expected to fail.
