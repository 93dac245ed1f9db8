# log-read-tape: `ReadTape` was thought unable to fetch a missing batch where there are workers (refuted)

## How it showed

By reading `apiserver/history.go`, which fetches without naming a shard.

## Cause

There is no such bug. Its caller, `routedHistory.ReadTape` in `shards/relay.go`, has put the shard in the context.

## Fix

None.

## Tests

test/faults: `TestAWorkersExportFetchesTheBatchesThatItHasLost`, which empties a worker's segments between two scrubs.

## Cost

None.
