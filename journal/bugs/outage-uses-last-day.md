# outage-uses-last-day: an outage took a buyer's last time to fund

The review of 0856bba found it.

## How it showed

All nodes were down from 23:45 to 00:01. The missed cycles ran at once, and rejected a trade three seconds before it was funded.

## Cause

Missed cycles keep their days, and nothing slowed them.

## Fix

In version 3. A last cycle that an outage has covered, and that would reject a short trade, waits for a cycle's length of service. Its attempts show the cause `outage`. No last day moves. [Entry 86](../86-measuring-outages.md) has the design.

## Cost

Every missed midnight after the first costs two more attempts, and the first a cycle's wait.

## Tests

`TestAMissedLastCycleWaitsForFundingAndKeepsItsDay`.
