# cancellation-requests-never-listed: a large member could not list requests to cancel

## How it showed

The review of 68e3ceba found it. With 250,000 open dated trades on four cores, three calls of three failed after 15 s, and blamed the authorities. An empty list took 0.14 s at 1,000 open trades, and 14 s at 100,000.
`GetFunding` did the same at a million open trades, and `SearchTrades` read as much.

## Cause

`Gateway.ListCancellationRequests` read the whole forecast, and then asked for every trade's status, within one deadline. It had no cursor.

## Fix

Each shard [keeps a book](../124-the-largest-members-day.md) of what a member has open, which marks the trades that are held, carried or asked to be cancelled. Lists read only those, and have cursors.
`TestABookReadsOnlyWhatHasChanged`, `TestOnlyTheCounterpartysRequestToCancelIsListedAndOnlyFromItsBatch` and `TestEveryListHasACursorAndAStatementIsStreamed` guard it, and `bench/reading` times it.
