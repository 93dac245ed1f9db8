# short-outage-rejects-venue-trades: an outage that missed no whole cycle got a funded trade rejected

The review of 0856bba found it.

## How it showed

The council was down across one cut-off. Two cycles' trades came in one, and the second was rejected as `OVER_MANDATE`.

## Cause

Such an outage left no trace in the log.

## Fix

In version 3. Authorities measure outages by the nodes' pulses, and five tell the log. [Entry 86](../86-measuring-outages.md) has the design.

## Cost

After an outage of a second, a trade that is truly over may wait ten cycles, and settles if room comes.

## Tests

`TestAnyOutageQueuesWhatIsOver`, `TestWordOfAnOutageTakesBackARejectionForAMandate` and `TestTheServiceIsAwayOnlyWhileAGroupLacksItsQuorum`.
