# wait-ignores-release: a last try waited for deposits, but not for a release

The review of 761de822 found it.

## How it showed

An outage covered a held trade's last try. Its owner released it during the wait for funding, and it was rejected as `HELD` all the same.

## Cause

The wait came after the cut, and a release counts only from the cycle that saves it.

## Fix

The authorities hold the cut of a last try until the time that is owed has been served.

## Cost

That cut is late by up to the time of the trade's tries.

## Tests

`TestTheCutOfALastTryWaitsForTheTimeThatIsOwed` and `TestAReleaseCountsInTheTimeThatAnOutageTookFromALastTry`.
