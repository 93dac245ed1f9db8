# outage-tail-uncounted: up to a minute of an outage added no patience

The review of 0856bba found it.

## How it showed

After 90 s with cycles of 2 s, 10 of 75 queued trades were rejected too soon.

## Cause

Overdue cuts come 32 at a time, and each run had to reach a minute by itself. For the same reason the first 32 of very short cycles queued nothing.

## Fix

In version 3. Every disturbed cycle adds to the credit, and there is no least length. [Entry 86](../86-measuring-outages.md) has the design.

## Cost

None.

## Tests

`TestPatienceCountsEveryCycleOfAnOutage`.
