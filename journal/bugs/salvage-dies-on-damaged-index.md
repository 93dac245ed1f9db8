# salvage-dies-on-damaged-index: `export --disk` failed for good on a damaged index

## How it showed

The review of 761de822 found it on running nodes. One flipped bit was enough, even beside a sound disk.

## Cause

A restart repairs an index, but a salvage made that repair in its shadow of the folder, and threw it away.

## Fix

A salvage that meets such damage begins again, with no index in its shadows.

## Tests

`TestADiskWithADamagedIndexIsExported`.
