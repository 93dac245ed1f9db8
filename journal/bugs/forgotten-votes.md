# forgotten-votes: a node on an old or empty disk may vote twice at one height

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. It has not been reproduced.

## Cause

It cannot know whether it has voted at the open height. To abstain there would stop a group that needs its vote.

## Fix

Not tried.

## Tests

None has been written.
