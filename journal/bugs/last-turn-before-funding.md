# last-turn-before-funding: a trade that is funded after its last turn is rejected untried

The review of 0856bba found it.

## How it showed

Fifty dated trades are due in a book with room for 20. All are funded before the day's last cycle, and 30 are rejected as `LAST_DAY_OVER`.

## Cause

The excess takes turns, and the last cycle has no more room than any other.

## Fix

**There is none yet.** Shards could acknowledge no more for one last day than a cycle can try, but by default that is less than a day of the market.

## Tests

`TestAllThatIsFundedBeforeItsLastCycleSettles` is expected to fail.
