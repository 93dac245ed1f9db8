# salvage-refuses-damaged-label: `export --disk` refused a disk whose `owner` file was damaged

## How it showed

It was a lead of the ninth hunt, and a test showed it.

## Cause

The label was all that told a data folder from an empty mount point.

## Fix

A folder with data and the mark of a format is taken too, as at a start, unless a whole label names another node.

## Tests

`TestADiskWithADamagedIndexIsExported`.
