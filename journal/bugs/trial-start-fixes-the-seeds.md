# trial-start-fixes-the-seeds: folders that were copied after a trial start founded one network twice

## How it showed

The attempt to break [same-genesis-replay](same-genesis-replay.md) started each authority alone, and then copied the folders. Both networks got one id.

## Cause

A seed was drawn and saved at the first start.

## Fix

It is drawn only once a quorum is there. It costs nothing.

## Test

`TestEachFoundingMakesAnotherNetwork`.
