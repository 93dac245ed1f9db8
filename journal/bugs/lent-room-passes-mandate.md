# lent-room-passes-mandate: behind a backlog, a trade settled on room that another had

The review of 761de822 found it.

## How it showed

In a ledger's outage, under a limit of 100, a trade of 100 settled in cycle 5 while one of 90 was open for cycle 6.

## Cause

A tally saw only its own cycle, so it lent room beside the trades of that and earlier ones. Nor did lent room count against a trade that was saved before the commit.

## Fix

A tally that has waiters reads the later cycles too, up to the last commit, and lent room counts until its cycle's commit ([entry 96](../96-room-behind-a-backlog.md#lent-room)). At first V2 was only reworded to allow for the bug. It is whole again.

A waiter that would fit but for later cycles, or that is lent nothing before its date, is queued even without credit. On a network that was always behind, the second kind had been rejected.

Reads of a mandate now count lent room. They also count a trade that stood by and got its room at the cut, which they had left out.

## Cost

A waiter whose room a later trade has taken settles after that one, and can [lose its last day](last-day-without-room.md) so. The council reads a backlog twice, if anything waits.

## Tests

`TestNoRoomIsLentThatALaterCyclesTradeHas`, `TestLentRoomIsNotGivenToANewTrade`, `TestAWaiterIsNotRejectedForALaterTradeOnANetworkThatIsAlwaysBehind`, `TestNoCommitOfARandomBacklogPassesAMandate`, `TestAWaiterBehindAHaltSettlesAfterTheLaterTradeThatHasItsRoom` and `TestAReadCountsTheRoomThatWasGivenAtTheCut`. The simulator's model adds up all that is open afresh for each trade, but meets this case in only about one seed of 200. The audit runs the rule again, and its own books still hold only each cycle to the limits.
