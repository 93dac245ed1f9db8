# intake-5: two members could cancel days of trades in one cycle

## How it showed

Two members saved shaped trades for 64 cycles, and cancelled them all in one. That took 10 GB, and 20 s from the cut to the lock.

## Cause

Nothing limited the cancellations in a cycle's contribution. Modifications had a limit for each member, and the same want of a total.

## Fix

A shard counts the cancelled parts of earlier cycles' trades, whether both parties signed or each asked. A member may have `obligation_limit` + `dated_limit` in a cycle, and all members
`obligation_total` + `dated_total`, with a portion for each. Further ones are put off with `OBLIGATION_LIMIT`. The count is separate, so a member at its obligation limit can still cancel, and a cancellation in its trade's own cycle is never put off.
Modifications have a total of the same size.

## Tests

`TestTwoMembersCannotSwellACycleWithCancellationsOfOldTrades` is the first case. It printed `two members with a limit of 64 obligations have put 12800 items in one cycle`, and now passes.
`TestCancellationsAndModificationsHaveTotals` covers the totals, the portions, requests and a restart.

## Cost

A cancellation that is put off is not acknowledged, and its trade may settle meanwhile. A shard's snapshot has the new counts.

## The attempt to break it

A second reader looked, by reading, for a cancellation that escapes the count (by requests, of a venue's trade, in its trade's own cycle, after a restart), for a way to spend another member's portion, and for a refusal that the screening of rows would judge otherwise than the shard. Nothing was found.
