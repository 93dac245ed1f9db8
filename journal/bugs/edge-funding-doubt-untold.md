# edge-funding-doubt-untold: funding gave an upper bound as if it were the shortfall

## How it showed

It was left by the fix of [edge-funding-past-limit](edge-funding-past-limit.md). A member has bought a unit at a venue and sold it on. During a long netting, while three authorities lack a shard, or while a ledger lags a commit,
`short` was 1, and the command said `you are short of` that security. B3 held, since 1 is enough. But the guide, the command and the SDK call `short` what to deposit if every counterparty performs, which is 0.
The answer looked like that of a true shortfall, so the member might have borrowed the unit for nothing. The guide warned of it, but a member cannot see when those things are happening.

## Cause

The SDK took the proceeds of the trades in doubt out of its sums, and kept no trace of that.

## Why one exact figure is not always possible

Whether a new trade is within a mandate or a dated limit depends on the room that earlier cycles have made. While such a cycle is being netted or waits, no authority knows its outcome, and a deposit may yet change it.
A read must be answered meanwhile (promise 11), and must not ask for too little (B3). So a single figure must sometimes be too high, and a true answer has to give two.

## Fix

The SDK also works out the needs without any doubt. Wherever `short` is then lower, the need has `ShortIfAdmitted` (`short_if_admitted` in JSON), and the command prints a line with both figures.
`short` itself has not changed, so it is never too low.

The doubt is as wide as it was. It also covers trades that are far within their limits, and those whose fate a commit has decided that the ledgers have yet to apply. Narrowing it for those was not tried.

## Tests

client: `TestFundingSaysWhereADoubtHasRaisedWhatItAsksFor` has a netting and a ledger that lags. cmd/korvane: `TestFundingPrintsWhatADoubtHasAddedToShort`.
On real processes, `TestFundingCountsOnNoPurchaseThatIsOverTheMembersOwnLimits` demands the second figure too.

## Cost

One more field in the SDK and in the command's JSON, and a copy of the sums in a read that has a doubt. The API has not changed.

## The attempt to break it

Nothing was found. The SDK's test fails without the second figure. By reading, the copy is taken before the first doubt and shares no number with the sums.
Both have the same cycles, days and assets, since only what has been counted is ever taken back, so their needs match one by one.
