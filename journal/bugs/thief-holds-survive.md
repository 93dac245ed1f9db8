# thief-holds-survive: a new key did not end the holds that a stolen one made

The review of 0856bba found it.

## How it showed

The member had to release them, at most 65,536 in a cycle, while held trades used up their tries.

## Cause

A hold belongs to the member, and not to a key.

## Fix

The motion `release-holds MEMBER` ends them all at its cut. It goes in the same motion as the new key. A plain change of key keeps holds, or a rotation would settle what its owner had held. That is no bug: a thief's hold and its owner's have the same signer, so only the motion can say which is meant, and promise H2 lets only the holder release.

## Cost

The member must hold again what it had held itself.

## Tests

`TestAMotionEndsAThiefsHolds`. The old test wanted a plain new key to end them.
