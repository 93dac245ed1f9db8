# old-release-ignores-counterfoil: nodes on images from before the upgrade paid the same money again

## How it showed

After the switch to version 3, the tenth hunt put all 15 hosts back on older images, with their program. A member who held a counterfoil paid the same money a second time, with no warning.

## Cause

An earlier release ignores the header, and the client took any answer for its check.

## Fix

Before it shows a counterfoil on a new connection, the client asks whether the node knows version 3. Only that gives any, so a node that does not has lost that block. It is sent nothing, and counts as having said `LOST_HISTORY`.
A mark in the response would have come after the payment.

## Cost

One `GetInfo` before the first call to a node, for a client that has a counterfoil, and again after a connection to that group has ended.

## Tests

`TestNodesThatHaveGoneBackToAnEarlierReleaseAreSentNothing`.
