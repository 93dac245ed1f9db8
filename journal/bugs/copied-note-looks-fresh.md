# copied-note-looks-fresh: a copied note of an old payment swallows a new one

## How it showed

The review of 68e3ceba found it. A new payment without `--id` is taken for the repeat of an old, equal one that got no answer.

## Cause

`claim` takes the time of the last try from the folder's time of modification.

## Fix

The id follows from the terms, so the network stops a second payment, and no note is written ([104](../104-payments-by-their-terms.md)).

## Test

`TestScripts/payments` in cmd/korvane, and `TestNotesOfPaymentsAreHonouredUntilTheyHaveFinalResults` in test/upgrade.
