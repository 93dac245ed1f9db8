# disk-stall-hands-on-no-room: cycles that hung disks had missed handed on no room

The review of 0856bba found it.

## How it showed

By reading, beside [disk-stall-is-no-outage](disk-stall-is-no-outage.md), whose cuts were ordered one by one. A backlog would be put off for longer than L4 allows. Nothing is rejected.

## Cause

Only cycles that one cut closes together count as missed. Authorities went on voting for each cut while their log stood still.

## Fix

An authority whose log is stalled votes for no further cut. When the log moves, it votes for the latest first.

## Cost

None.

## Tests

`TestTheCutsThatAStalledLogMissesAreSaidTogether`. The room itself was not measured on hung disks.
