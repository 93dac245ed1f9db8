# ops-5: an export that failed destroyed the last sound one

## How it showed

A daily `korvane export` into the same folder, while a ledger had no quorum, replaced the council's files and then failed. The folder no longer passed its audit.

## Cause

Each file was replaced as soon as it had come, though only the files of one export fit together.

## Fix

An export is staged and synced whole before any file gets its name (`disk.AddFiles`, `disk.ReplaceFiles`). Only a whole history replaces files. A part, as with `--as` or `--shards`, may add files
and replaces none, because its party cannot know that the other parts will come. If a power cut stops the renaming half way, the next audit or export finishes it.

The same mistake was in `generate` and in the record of `replay`, which wrote in place with no sync, and in `check --summary`. Shard reports were not synced. All are mended.

## Tests

`TestAnExportThatFailsLeavesTheLastOneSound` is the first case. It printed `reserve.tape ends before receipt 6`, and now passes. Without a cluster's faults: `TestScripts/history`,
`TestFilesAreReplacedTogetherWhicheverSyncFails`, `TestAReplacementThatWasStoppedHalfWayIsFinishedByItsReader`, `TestAddedFilesReplaceNoneAndAFailureAddsNone` and `TestASaveThatFailsLeavesTheLastOneWhole`.

## Cost

Replacing an export takes room for two. A party must give each export a new folder, and the SDK's `Export` fails if a file is there already. A process that is killed leaves a folder named `.partial-*`.

## The attempt to break it

By reading, a second reader tried a failure at each step of a whole export and of a part, a part that is run again, and a stop between two renamings. The earlier files stay, or the next reader finishes the replacement. Nothing was found.
