# outage-still-costs-tries: a ledger's short outage used up a trade's last try

The review of 0856bba found it.

## How it showed

The cash ledger was down for a trade's last cycle, so its buyer could not fund it. It was rejected as the ledger came back.

## Cause

Only an outage across two cuts made a cycle late, and the first timely cycle counted however little of it was left.

## Fix

In version 3. An attempt that would use a last try waits until five authorities say that the lost time is made up. [Entry 86](../86-measuring-outages.md) has the design.

## Cost

Up to `carry_cycles` + 1 cycles are each final later by the outage's length, or until the next cut.

## Tests

`TestALastTryWaitsForTheTimeThatAnOutageTook` and `TestATradeThatIsSavedBeforeAnOverdueCutKeepsItsTime`.
