# founding-stuck-after-power-cut: five founders that died together could not finish

## How it showed

The attempt to break [same-genesis-replay](same-genesis-replay.md) killed all five founders just as the first had taken its seeds. The rest stayed stuck until a sixth came.

## Cause

Each waited for a quorum before it read its own log of seeds, which had closed.

## Fix

It reads that log at once. It costs nothing.

## Test

`TestAFoundingEndsThoughAllDieAsTheFirstTakesItsSeeds`.
