# late-cycles-count-past-a-portion: late cycles used tries once their places had run out

The review of 0856bba found it.

## How it showed

By reading. `TestOnlyAMemberPastItsPortionLosesTriesInAnOutage` had such trades rejected within moments of an outage's end.

## Cause

Sparing takes memory, so it has a total. Beyond that, and at a full score of slowness, cycles that ran back to back counted.

## Fix

In version 3. They still count, but the wait for funding goes by time of service, and not by cycles. So a trade has had all its time before any of them rejects it. [Entry 86](../86-measuring-outages.md) has the design.

## Cost

Such a backlog stands still, once, for up to `carry_cycles` + 1 cycles.

## Tests

`TestALateCycleWithoutPlacesWaitsForFunding`.
