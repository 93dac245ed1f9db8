# export-before-switch-recovers-nothing: an export of version 1 could not recover a ledger

## How it showed

The seventh hunt lost a ledger between the switch to version 2 and the next daily export.

## Cause

Only version 2's snapshot had room for a replay.

## Fix

A ledger's snapshot also has it from the height of its recovery on, which no ledger of version 1 could reach before. A plan that replays anything now also states a gap, even if no kept head shows one.

## Tests

`TestALedgerIsRecoveredFromAnExportOfVersionOne`.
