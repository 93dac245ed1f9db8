# waiting-outlives-new-key: in a halt, trades that were over a mandate settled after a new key had ended it

The seventh hunt found it, at 0856bba.

## How it showed

A member was told that its mandate had ended with 1,000 open, and then paid 6,000.

## Cause

A trade that was over only because cycles waited was judged again by limits, and not by keys.

## Fix and cost

In version 3. That of [queue-outlives-new-key](queue-outlives-new-key.md): one test covers all that waits, and both ends of a mandate.

## Tests

`TestTheEndOfAMandateInAHaltStopsWhatWasNeverWithinIt`.
