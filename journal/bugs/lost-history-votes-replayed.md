# lost-history-votes-replayed: a lost history's votes can stall a group

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. It has not been reproduced.

## Cause

A vote does not name its block's parent.

## Fix

Not tried.

## Tests

None has been written.
