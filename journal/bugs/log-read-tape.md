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

## The attempt to break it

By reading, a second reader followed a call with a shard that is held here, one that is relayed, and one with no shard. The first two reach the fetch with the shard in the context, and the third is for a log that is no shard's. The test restarts the worker before it empties
the files, so no copy in memory can make it pass. The refutation stands.
