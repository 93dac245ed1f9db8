# container-repeat-pays-twice: a repeated payment is made again in a new container

## How it showed

The review of 68e3ceba found it. Repeating a command that got no answer pays twice.

## Cause

`order.save` takes any folder that it can write for a lasting one.

## Fix

The id follows from the terms, so the network stops a second payment, and no note is written ([104](../104-payments-by-their-terms.md)).

## Test

`TestScripts/payments` in cmd/korvane, and `TestNotesOfPaymentsAreHonouredUntilTheyHaveFinalResults` in test/upgrade.
