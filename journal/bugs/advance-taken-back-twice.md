# advance-taken-back-twice: the issuer could take back an advance that had been repaid

The attempt to break [recovery-deposit-counts-twice](recovery-deposit-counts-twice.md)'s fix found it. No release had advances.

## How it showed

The audit listed an advance as owed. The lost payment was then sent again, and repaid it. The issuer's burn, with an id that began with `recovery-`, took the member's own money.

## Cause

Such a burn lowered what was owed, but was not bounded by it. An export is always of the past, so the issuer could not know.

## Fix

The ledger refuses it with `SHORTFALL` if it takes more from any account than that still owes. The audit checks the same.
If the last recovery's plan names no lost payments, the ledger keeps no account of its deposits, and the burn is a plain one.

## Tests

`TestTheIssuerTakesBackNoMoreThanIsStillOwed`.
