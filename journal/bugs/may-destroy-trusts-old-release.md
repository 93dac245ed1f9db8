# may-destroy-trusts-old-release: a disk was cleared on the word of nodes that had read nothing

## How it showed

In the middle of an upgrade, the tenth hunt rotted the blocks of three replicas that still ran 0856bba. `may-destroy disk` said that they had all the history, and the last sound disk was wiped.

## Cause

A node that did not know `CheckHistory` counted as whole.

## Fix

It does not count, and the answer says to upgrade it.

## Cost

No disk is cleared until a quorum of the other nodes is upgraded.

## Tests

`TestAnEarlierReleaseDoesNotCountAsWhole`.
