# restored-group-serves-unasked: a group that has gone back confirms a second history while its keepers are out of reach

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. All of a group's nodes start on backups, and no other group answers.

## Cause

Intake must go on without the ledgers, and nothing else tells the group that it has gone back.

## Fix

Not tried. Members' own confirmations would have to name their ancestry, and be presented with each call. What is done so far keeps the fork [out of the other groups](ledgers-obey-forked-council.md) and [the workers](workers-keep-forked-blocks.md), and stops it once a keeper answers.

## Tests

`TestAGroupThatHasGoneBackConfirmsNothingOutOfReach` is expected to fail.
