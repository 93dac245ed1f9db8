# few-keepers-no-cover: after a restart, fewer than a quorum of keepers cover nothing

**This bug is open.**

## How it showed

The attempt to break [heads-last-second](heads-last-second.md) restarted a ledger while three authorities were down. It confirmed a mint, and lost it unnoticed.

## Cause

A node signs no head until a quorum of keepers has answered in this run. Otherwise a fork could have heads of its own, and stop the true disks.

## Fix

Not tried. It needs heads that show which of two histories came first.

## Tests

`TestTheFewKeepersInReachCoverAConfirmation` is expected to fail.
