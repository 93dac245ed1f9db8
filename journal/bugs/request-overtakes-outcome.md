# request-overtakes-outcome: the feed told of a request to cancel before its trade's earlier outcomes

## How it showed

A gateway read its feed from the beginning, and got a trade's match in cycle 2, a request to cancel it in cycle 4, and then its outcome `waiting` of cycle 2. One trade's events are promised to come in order.
A program that keeps a trade's last event would lose the request. The test of the feed sorted what it read from the beginning, and so could not see this.

## Cause

A page had all the shards' events that there were, and then as many outcomes as fitted.

## Fix

A page is sorted by cycle, with each cycle's outcomes last. A shard's events are left for a later page from the first request that would overtake the outcomes of a committed cycle.
No other event can follow an outcome of its trade, so nothing else waits. A request can still come before the outcome of the cycle before, if that was not yet decided when the page was read.

## Tests

client: `TestARequestToCancelIsToldAfterTheOutcomesOfEarlierCycles`. watch: `TestOneFeedTellsAMemberEverything` now wants the order.
