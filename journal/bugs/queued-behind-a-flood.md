# queued-behind-a-flood: a good trade can run out of patience behind others

## How it ended

This is now a limit of the design. With version 4's [allowances](../102-allowances.md) such a trade is rejected in its first cycle, and not after 32 days, so its parties can book it again at once. The log cannot tell which of a backlog's trades would have been over without the outage. `TestATradeBehindAFloodInAnOutageSettles` is expected to fail. Version 3 keeps the old rule, since its histories must replay.

## Record, from version 3

It was foreseen in designing [the rules for outages](../86-measuring-outages.md).

## How it showed

A venue sends nine times its limit around an outage. The last trade was meant for the next cycle, and is rejected after its wait. So is one behind dated trades for seven days, or behind a queue that outlasts 16 patiences.

## Cause

Trades carry no time, so those that would have been rejected anyway queue ahead of it, and every wait has a bound.

## Fix

A trade that is out of patience is no longer rejected. It stands by, and has the room that each cycle's new trades leave, until its last day or for 32 days. A trade that is short because of a queue keeps its tries ([entry 90](../90-outages-in-full.md)).

## Cost

A runaway file that comes around an outage settles at a limit a cycle, unless the member revokes. A queue can hold back archiving for 32 days, where that was seven.

## What is still open

If new trades leave too little room for 32 days, the good trade is rejected with the flood. It cannot be told from them, so only a wait without end would save it, and that would [stop archiving](no-day-archived.md) for good.
That can also be a later trade, which the queue has pushed behind itself while it still went first.

4eac4027 let a trade go first again after 16 days. That saves one behind a flood of up to 16 days of the mandate, and no other. Behind a larger flood it cost a new trade its last day, which `TestAnOldFloodCostsNoNewTradeItsLastDay` shows, so it is undone.
No order can save all: any of the flood may be the good one, each cycle settles one limit (V2), and so some trade waits for as long as the flood is large.

`TestATradeBehindAFloodOutlastsAMonthOfFullCycles` is expected to fail.

## Tests

`TestAFloodInAnOutageCostsNoLaterTrade`, `TestAQueueThatNeverDrainsCostsNoNewTrade`, `TestATradeKeepsItsTriesWhileAQueueKeepsItShort`, and a twist of `TestAnOutageCostsNoTradeAndPassesNoMandate`.
