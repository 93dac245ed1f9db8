# outage-at-last-cut: an outage at the end of a last day can still cost a trade

It was foreseen in designing [the rules for outages](../86-measuring-outages.md).

## How it showed

Two cycles' venue trades come in their last day's last cycle, under a mandate with room for one, and one is rejected. So is a held trade whose release the outage pushes past that cut.

## Cause

No last day moves, and the wait of its last cycle counts only deposits.

## Fix

**There is none yet.** It would take a further cycle on the same day.

## Tests

`TestAnOutageAtTheEndOfALastDayCostsNoTrade` is expected to fail.
