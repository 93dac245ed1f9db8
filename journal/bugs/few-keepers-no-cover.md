# few-keepers-no-cover: after a restart, fewer than a quorum of keepers covered nothing

## How it showed

The attempt to break [heads-last-second](heads-last-second.md) restarted a ledger while three authorities were down. It confirmed a mint, and lost it unnoticed.

## Cause

A node signs no head until a quorum of keepers has answered in this run. Otherwise a fork could have heads of its own, and stop the true disks.

## Fix

Such a node deposits a [counterfoil](../92-counterfoils.md) with the keepers in reach, and waits until they have saved it. That shows which of two histories came first.
A recovery's plan does not count it towards its gap. The member's own copy tells it of the loss.

## Tests

`TestTheFewKeepersInReachCoverAConfirmation`, which now wants the quorum that stamped to stop, and not all four. `TestAForkBesideFewKeepersDoesNotStopTheTrueDisks`.
