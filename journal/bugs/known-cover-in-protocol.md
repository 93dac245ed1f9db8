# known-cover-in-protocol: PROTOCOL.md was wrong about which attempts have cover

## How it showed

By reading. It said that only the attempt after a first abort has cover.

## Cause

That is untrue after a deadline or a halt: the attempt that follows has none, and a later one may.

## Fix

The page now says which attempt it is. The code is what promise 10 needs, and a ledger locks whatever cover it is asked for, so the page gave way.

## Tests

None is new. `TestWhatWaitsCannotTakeTheCoverOfTheThirdAttempt` and `TestAHaltLetsAPendingLockResolve` show the behaviour.

## Cost

None.

## The attempt to break it

A second reader held the new sentence against each place in `council/cycle.go` that sets the round, by reading, and found it true.
