# salvage-waits-on-each-damaged-block: `export --disk` waited 30 s for each damaged block that another disk had

## How it showed

The ninth hunt zeroed one sector of the first of two disks.

## Cause

Each log was given its time to be repaired before the next was asked.

## Fix

All are asked first, without waiting.

## Tests

`TestADamagedBlockIsTakenFromAnotherDiskAtOnce`.
