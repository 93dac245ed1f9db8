# salvage-fails-on-last-batch: `export --disk` gave nothing from a disk that lacked one batch

## How it showed

The review of 0856bba killed a worker, had one more trade acknowledged, and killed the council. That authority's disks gave no file.

## Cause

Five of seven suffice to order a batch, so a log may name one that its node never stored. A missing blob failed the whole export. It also read only one node, and took a worker's shard even if the standby had come further.

## Fix

A state machine ends before the first block that cannot be applied, and the council's audit log is cut there too. `--disk` takes any number of one group's processes. Each state machine starts from the furthest checkpoint, and takes each block and blob from whichever disk has it. Disks whose logs differ are refused together.

## Tests

`TestDrillDisksThatEachLackSomethingAreExported`.
