# note-lock-is-per-host: two hosts on one shared folder take two payments for one

## How it showed

The review of 68e3ceba found it. Two equal payments that overlap are taken for one.

## Cause

`claim` takes a note that it can lock for abandoned, and a lock on a folder never leaves its host.

## Fix

The id follows from the terms, so the network stops a second payment, and no note is written ([104](../104-payments-by-their-terms.md)).

## Test

`TestScripts/payments` in cmd/korvane, and `TestNotesOfPaymentsAreHonouredUntilTheyHaveFinalResults` in test/upgrade.
