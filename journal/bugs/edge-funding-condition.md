# edge-funding-condition: funding counted on trades that the member's own limits would reject

## How it showed

A member has bought a unit in a trade that is over its own mandate or over `dated_limit`, and has sold it on. `korvane funding` said `There is nothing to fund, if every counterparty performs`.
The purchase is rejected though the counterparty has the unit, and the member is then short.

## Cause

Only a trade's first cycle judges it against those limits. Until then it was counted like any other.

## Fix

The SDK adds up the member's unsettled obligations from each venue, and counts its dated ones. If they pass a limit, it counts on nothing from those under that limit that have yet to be judged.
Which of them are over depends on their order across the shards, so it may ask for more than will be needed, and never for more than `worst`.
A mandate counts as passed only if the sum is also above what the authorities have admitted, so a limit that was lowered afterwards changes nothing (V3).

A counterparty whose own mandate or limit rejects a trade does not perform. These sums missed two cases, and the fix of [edge-funding-past-limit](edge-funding-past-limit.md) has replaced them.

The command also said that nothing counts as going out of a trade that the member holds. Since [check-1](check-1.md) it rightly counts one whose cycle was cut before the hold, as a halt on a local network showed. The sentence now says so.

## Tests

`TestFundingCountsOnNoPurchaseThatIsOverTheMembersOwnLimits` is the first case, on real processes. In its earlier form it recorded that `short` was 0 and `worst` was 1. It now demands that `short` is 1, and that the sale settles.
`TestFundingCountsOnNothingNewBeyondTheMembersOwnLimits` has the edges of each limit.

## Cost

A member that has new trades from a venue makes one more read, of its mandates.

## Cures that failed

The first cure changed only words, from "if every counterparty performs" to "if all of these settle". To count on nothing from any new trade of a venue was not built, since it would ask most members for their gross amounts in every cycle.

## The attempt to break it

A second reader held the first cure against the texts of bfd13bc. B3 had not changed, but the guide, the command and the SDK had promised more than B3, and a member who trusted them could fail to deliver.
So that was a weaker promise and no fix. The reader put the words back, and wrote the fix above.

A third reader broke that fix on real processes, with a mandate that was raised after the trade and with a full total. Both are [edge-funding-past-limit](edge-funding-past-limit.md).
By reading, the sums also counted trades that a counterparty's limit rejects, and so could ask for too much. The fix's own test on real processes passes unchanged with what has replaced them.
