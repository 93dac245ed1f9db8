# urgent-skips-fairness: exchanges by age are not made again after an urgent one

The review of 0856bba found it.

## How it showed

An urgent purchase pays its seller enough to exchange a newer purchase of its own for a carried one. The carried one stays out.

## Cause

Urgent exchanges revise a finished fit, and offer places only to what they displace.

## Fix

Urgent exchanges and those by age take turns until neither is owed. The second kind is made by the last stages of a large book's fit, and leaves urgent obligations alone. The audit no longer excuses it ([entry 90b](../90b-fairer-netting.md)).

## Cost

A cycle with an urgent exchange goes through all its accounts at least once more.

## Tests

`TestAnExchangeByAgeFollowsAnUrgentOne`, `TestWhateverNettingChoosesKeepsTheRules` and `TestWhateverADraftIsRepairedToKeepsTheRules`.
