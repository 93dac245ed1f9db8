# may-destroy-last-copy-of-gap: `may-destroy disk` said yes for the only copy of a recovery's gap

## How it showed

The seventh hunt recovered a ledger from an export, and then asked about an old disk that had a later withdrawal.

## Cause

It asked only whether the present nodes were whole.

## Fix

It says no for any disk from before a recovery that has a gap. It does not look how far that disk goes.

## Tests

`TestDrillALedgerIsRecoveredFromAnOldExport`.
