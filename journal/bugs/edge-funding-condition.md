# edge-funding-condition: funding named a weaker condition than it needs

## How it showed

A member has bought a unit in a trade that is over a mandate or over `dated_limit`, and has sold it on. `korvane funding` said `There is nothing to fund, if every counterparty performs`. The purchase is rejected though the counterparty has the unit.

## Cause

The sums keep B3: they count all that is unsettled, and are enough if all of that settles. The command, the guide and the SDK's comments said "if every counterparty performs", which is not the same.

## Fix

They now name B3's condition, and say that `worst` is for when nothing comes in. The promise and the sums have not changed.

The command also said that nothing counts as going out of a trade that the member holds. Since [check-1](check-1.md) it rightly counts one whose cycle was cut before the hold, as a halt on a local network showed. The sentence now says so.

To leave such a trade out of the sums was considered and not built. Whether it is over depends on the counterparty's mandate and open trades, which a member may not read, and on the obligations of other shards, which a page of one shard cannot follow from.
To count on nothing from any new trade of a venue would ask most members for their gross amounts in every cycle.

## Tests

`TestTheWorstCaseOfFundingCoversPurchasesThatTheirCycleWillReject` shows the case with one purchase of each kind, and that `worst` is then enough. It passed before too, since only words changed.

## Cost

None.
