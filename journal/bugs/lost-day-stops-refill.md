# lost-day-stops-refill: one day that nobody had stopped the repair of all later ones

## How it showed

The review of 0856bba had a ledger lose one archived day for good, and then gave each replica empty storage in turn. None fetched the later days, which were so lost too.

## Cause

The scrub asked for an absent blob without end. The scrub of recent days did the same, and so never looked at later ones.

## Fix

A scrub goes on without a blob once the peers have given nothing for a second, and leaves its day off the list. It asks again each second, and begins another round when such a blob turns up. Its patience then doubles, up to a minute, since that peer may only be slow.

## Tests

`TestADayThatNobodyHasHoldsUpNoOther` and `TestARecentDayThatNobodyHasHidesNoLaterDamage`.
