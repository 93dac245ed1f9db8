# partial-release-called-unknown: a release of a part was told that there was no such reservation

## How it showed

A review of 68e3ceba, playing a bank, tried to lower a margin by releasing a tenth of it. The answer was `UNKNOWN_RESERVATION`, though the margin was held.

## Cause

The council gave one answer to every draw or release that did not repeat a reservation's terms, so that a stranger could not probe them. That also misled the beneficiary, who may read the terms.

## Fix

From version 4 the beneficiary gets `RESERVATION_DIFFERS` for any other amount or asset, in a draw or a release, with advice on how to lower a margin. Everybody else still gets `UNKNOWN_RESERVATION`.

## Tests

`TestTheBeneficiaryIsToldThatAReservationEndsOnlyWhole`, and a rule of the judge in test/independent.
