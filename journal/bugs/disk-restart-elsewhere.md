# disk-restart-elsewhere: where else a restart took what it could read for synced

## How it showed

By reading, after disk-1. Nothing was seen to be lost.

## Cause

| file | how it is written | found |
| --- | --- | --- |
| `log/wal` | in place | Sound: a start writes what it read to a new file. |
| `log/signer` | in place | Sound: a start writes both slots again. |
| `readings` | in place | **Neither written again nor synced at a start.** A reading could be lost long after the tenth of a second that the promises allow. |
| checkpoints | synced, then renamed | **The folder was not synced at a start.** The log could be pruned behind a checkpoint whose name a power cut then took. |
| `owner`, `rosters`, `evidence`, `vouched-after-cycle`, `running-date` | synced, then renamed | **A worker did not sync its data folder at a start**, and other processes did so only after they had read some of these. |
| index runs, large blobs | synced, then renamed | Sound: a start syncs the folder. |
| the lists of archived days | synced, then renamed | Sound: an older list only has more days checked. |
| `timelines`, `feed/` | not synced | Nothing relies on them. |

## Fix

A start writes `readings` to a new file, and syncs the data folder and each folder of checkpoints before it reads them.

## Tests

test/faults: `TestAStartMakesDurableWhatItFinds`, with `-mains 1s`. Before: `the checkpoint is gone`, and `of 560 bytes of readings, 0 are left`. It needs a file system that loses unsynced names, so it has no counterpart that runs without a mount.

## Cost

A start makes one more sync for each state machine, and a replica writes 256 KiB.

## The attempt to break it

By reading, the table was held against every call that writes a file in a node. It lacks `searches` and `blobs/unordered/`, which came later. Both are synced and then renamed; the first is in the data folder, which a start syncs, and a batch is written again whenever it is vouched for.
Nothing was found. A new test shows that a folder of an older format is refused and left untouched: `TestADataFolderOfAnOlderFormatIsRefusedAndLeftUntouched`.
