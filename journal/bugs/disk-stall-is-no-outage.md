# disk-stall-is-no-outage: a backlog was rejected after the council's disks had hung

The review of 0856bba found it.

## How it showed

Three authorities' syncs hung for 80 s. Six or seven of a venue's eight trades were then rejected as `OVER_MANDATE`.

## Cause

Votes went on while the log could not, so the cuts were ordered one by one. Only cuts that came together counted as an outage.

## Fix

In version 3. A node whose log stands still says so in its pulse, and any late cycle is disturbed, however it was cut. [Entry 86](../86-measuring-outages.md) has the design.

## Cost

More trades wait, where they were rejected at once.

## Tests

`TestAnyOutageQueuesWhatIsOver` and `TestPulsesTellOfALogThatStandsStill`.
