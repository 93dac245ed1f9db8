# outage-at-last-cut: an outage at the end of a last day can still cost a trade

It was foreseen in designing [the rules for outages](../86-measuring-outages.md).

## How it showed

Two cycles' venue trades come in their last day's last cycle, under a mandate with room for one, and one is rejected. So is a held trade whose release the outage pushes past that cut.

## Cause

No last day moves, and the wait of its last cycle counts only deposits.

## Fix

Near the end of a day, the authorities hold a cut until the service has been there for as long as that cycle lasts. So releases and purchases still count, and the cycles commit one by one.
Trades on their last day get room first, and a queue yields to them ([entry 90](../90-outages-in-full.md)).

## Cost

A cut after an outage can be up to a cycle late. What remains is [last-day-without-room](last-day-without-room.md).

## Tests

`TestAnOutageAtTheEndOfALastDayCostsNoTrade`, `TestACutNearTheEndOfADayWaitsForWhatAnOutageHasHeldUp`, `TestAQueueGivesWayToTradesOnTheirLastDay`, and a twist of `TestAnOutageCostsNoTradeAndPassesNoMandate`.
