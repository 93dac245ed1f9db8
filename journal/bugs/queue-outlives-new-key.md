# queue-outlives-new-key: queued trades settled after a new key had ended their mandate

The review of 0856bba found it.

## How it showed

In a halt after an outage, a member was told that its mandate had ended with 1,000 open, and then paid 7,000.

## Cause

Each waiting cycle asked its own, older rules whether a key had been replaced. Trades that were over only because cycles waited were never asked at all. A raise and then a revocation in one halt let a whole queue in by the raised limit.

## Fix

In version 3. One test, `endedMandates.stops`, covers both ways in which a mandate ends, from a trade's own place in the log. It is applied when room is given, at each attempt, and again before the commit. [Entry 86](../86-measuring-outages.md) has the design.

## Cost

An attempt that gives such a trade room is aborted.

## Tests

`TestTheEndOfAMandateStopsAllThatIsCalledQueued`, `TestTheEndOfAMandateInAHaltStopsWhatWasNeverWithinIt` and `TestARevocationBeforeATradeWasSavedDoesNotStopIt`.
