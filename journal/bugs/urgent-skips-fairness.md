# urgent-skips-fairness: exchanges by age are not made again after an urgent one

The review of 0856bba found it.

## How it showed

An urgent purchase pays its seller enough to exchange a newer purchase of its own for a carried one. The carried one stays out.

## Cause

Urgent exchanges revise a finished fit, and offer places only to what they displace.

## Fix

**There is none yet.** To make every excluded obligation a claimant would be quadratic in a dealer's account, and would name honest members as spenders.

## Tests

`TestAnExchangeByAgeFollowsAnUrgentOne` is expected to fail.

## As PROMISES.md listed it, under "Not promised"

- **Every exchange by age after an urgent one.** The obligation that gave way is offered the places of newer debits in that account, and whatever then fits is put back. Others are not looked at again.
