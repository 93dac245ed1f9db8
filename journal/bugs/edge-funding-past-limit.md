# edge-funding-past-limit: funding counts on a new trade that a limit which it cannot see will reject

**This bug is open.** It loses no data. `short` can be too low until the trade's first cycle has settled. `worst` is enough, and B3 holds.

## How it showed

By reading the fix of [edge-funding-condition](edge-funding-condition.md), which goes by the member's limits and obligations as they are now. That misses two kinds of trade.

- One that was over the member's mandate when it was saved, if the limit has been raised since, or other trades have made room by settling or being cancelled.
- A dated one for which `dated_total`, or its venue's total, has no room.

## Cause

A funding read is made of each shard's pages, and whether a trade is over follows only from all the shards together. No call tells that before the cycle's verdict.

## Tests

client: `TestFundingCountsOnNoPurchaseThatWasOverAMandateWhenItWasSaved`, which is expected to fail. It gives the forecast the answers of the first case, and runs no nodes.

## Cures that were weighed

Neither was built. The SDK could suspect a venue whenever its own sum is above what the authorities have admitted. But the two are read at different moments, so a new trade would hide the difference, and a commit would feign one.
The better cure is for the authorities, which already judge these trades to answer `GetMandates`, to say whether any of a member's new trades is over, as of the cycle and the batches that the read names. That changes the API.
