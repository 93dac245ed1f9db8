# status-warns-for-ever: a distant node made `status` exit with 7 for good

Fixed. Found by reading, in the review of 0856bba.

## How it showed

A healthy node that was much further away than the rest was always named as slow. Scripts were told to accept exit code 7, which also covers equivocation and missing archives. KorvaneNodeSlow never ended either.

## Cause

One figure decided both whom to pass over and whom to name.

## Fix

Such a node is still passed over, but is named only for lateness beyond its usual distance: its quickest round trip of the last one to two days. Every warning is now something to act on, so 7 needs no second code, and the advice is gone.

## Cost

A line that is evenly slower for two days, or from before its peers started, is taken for distance. Loss, stutter and a slow disk are named for as long as they last.

## Tests

`TestANodeIsNotNamedForItsUsualDistance` failed before the fix. `TestSlowNodesArePassedOverNamedAndCleared` wanted a node named that had always been far. Its nodes are now near for one beat first.
