# decree-counts-wrong-keys: one wrong signature blocked a decree that had five right ones

## How it showed

The seventh hunt had an operator sign with its former key.

## Cause

The file called every signature an approval, and a ledger needed all to hold.

## Fix

A replica leaves out those that do not hold, and names their signers if too few are left. The file's description counts signatures, and says that the ledgers judge them.

## Tests

`TestDrillTheCouncilIsRecoveredFromADiskThatLacksACertificate`.
The first script passes once it signs with `--without-recovery`.
