# paused-keepers-no-cover: a pause of 0.3 s at the keepers left confirmations uncovered

## How it showed

The attempt to break [heads-last-second](heads-last-second.md) left it as a lead. Promise A5 allows keepers 3 s to answer.

## Cause

A confirmation waited only for keepers that were alive, and a link is alive for 0.3 to 0.4 s after its last byte.

## Fix

It also waits for a keeper whose connection is open, and that was alive in the last 3 s. So when all keepers fall silent, confirmations are held once, for up to 3 s. Keepers that are killed hold up nothing.

## Tests

`TestAConfirmationWaitsForKeepersThatHavePaused`.
