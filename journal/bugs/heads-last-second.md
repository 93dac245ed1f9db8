# heads-last-second: what a group confirmed in its last second could vanish unnoticed

## How it showed

The review of 0856bba gave all seven authorities their backups straight after an acknowledgement. The trade was unknown, and `status` and `audit` exited with 0.

## Cause

A head was renewed twice a second and saved once a second, and no confirmation waited for either.

## Fix

From version 3 on, a node holds the answer to a write back until a quorum of some other group has saved a head that covers its block, or all the keepers that it can reach have. It asks for that head at once. [The design](../87-covered-confirmations.md) has the limits.

## Cost

Each confirmation waits for a round trip in the group, one to the keepers, and a sync there. Under load it also waits for up to 60 ms to share those with others.

## Tests

`TestWhatWasConfirmedAnInstantAgoIsNotLostUnnoticed`, `TestConfirmationsGoOnWithoutKeepers` and `TestAGroupThatGoesBackStraightAfterAConfirmationStops`.
