# positions-limit-is-lower: GetPositions refused the number of assets that LIMITS allows

## How it showed

The review of 0856bba found it. `positions` with 4,160 assets got `TOO_LARGE`.

## Cause

Each asset counted among a request's 4,112 parts, and the handler rounded its own count down, which allowed 4,159.

## Fix

Both go by `api.MaxAssets`.

## Tests

`TestAReadOfPositionsMayNameTheMostAssets`, and both sides of the limit in `TestBadCallsAreRefusedWhole`.
