# end-balances-ignore-councils-heads: the list for a new genesis had withdrawn cash, though the running council knew

## How it showed

The eleventh hunt lost both ledgers. ReserveLedger's one surviving replica had been down during a burn, and the council's part was exported from running nodes. The audit listed the burnt cash for minting.

## Cause

[The earlier fix](end-balances-behind-signed-head.md) read only the signed heads that `export --disk` writes. Running authorities were never asked for theirs.

## Fix

`audit --salvaged --balances end` asks every authority, however few run, and lists nothing from behind a head that one keeps. It says so if fewer than five answer.
A file of heads in every export of the council would need no network at the audit. But a script that removes a part's files by name, to export it again, would stop at the new one.

## Cost

Two calls to each authority, and 6 s if one hangs. It was not timed.

## Tests

`TestDrillNoLastBalancesAreListedFromBehindAHeadThatTheCouncilKeeps`.
