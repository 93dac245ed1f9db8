# join-founds-again: folders from before the first `join` can found the network again

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. A quorum of such nodes on empty disks begins a second history.

## Cause

That of [restored-group-serves-unasked](restored-group-serves-unasked.md): only a keeper's head stops it.

## Fix

Not tried.

## Tests

That bug's test serves for both.
