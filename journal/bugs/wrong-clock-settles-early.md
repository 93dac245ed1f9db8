# wrong-clock-settles-early: five wrong clocks ended dated trades days early

The review of 0856bba found it.

## How it showed

Five authorities restarted 49 hours ahead. They settled one trade before its date, and rejected another as past its last day.

## Cause

A node believes its host's clock when it starts, and nothing checked that.

## Fix

In version 3. Ledger replicas send their times. Until three of one ledger, or the log's last cut, bear out an authority's clock, it votes for cuts by theirs. [Entry 86](../86-measuring-outages.md) has the design.

## Cost

Missed cuts are made up only once a ledger is heard. If a ledger's hosts are as wrong, cycles are still cut early.

## Tests

`TestFiveWrongClocksAtARestartCutNothingEarly` and `TestAClockCountsOnlyAsFarAsItIsWitnessed`.
