# last-turn-before-funding: a trade that is funded after its last turn is rejected untried

The review of 0856bba found it.

## How it showed

Fifty dated trades are due in a book with room for 20. All are funded before the day's last cycle, and 30 are rejected as `LAST_DAY_OVER`.

## Cause

The excess takes turns, and the last cycle has no more room than any other.

## Fix

Each attempt at a day's last cycle sweeps those that have no turn and would end. It goes through them on disk, before netting and after it, and settles each that fits by itself ([entry 90](../90-outages-in-full.md)).

## Cost

That cycle reads those lots up to eight times for each attempt. It finds no ring of trades that fit only together, and no chain of over eight in reverse order.
After netting it credits no account that an exclusion blames, since that exclusion would then be false. [A trial fit](sweep-rejects-covering-purchase.md) settles such a trade beforehand.

## Tests

`TestAllThatIsFundedBeforeItsLastCycleSettles`, with deposits, withdrawals, an outage, holds and an audit. `TestASweepIsHeldUpNeitherByOrderNorByWhatFails` has two cases that the first version missed.
