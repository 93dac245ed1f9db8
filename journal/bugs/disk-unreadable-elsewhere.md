# disk-unreadable-elsewhere: files to which the rule for unreadable files did not reach

## How it showed

A second reader held [log-8](log-8.md) against every file that a node reads, and wrote a test for each of these.

| file | what happened |
| --- | --- |
| a segment of blobs | One failed read, with no retry, made a move to the archive folder drop 256 KiB of sound blobs. A segment that could not be opened was deleted, and not kept. |
| a large blob | One that could not be read stopped every move at that file. |
| either of these | After a move had given a blob up, the node still said that it had every archived day, which `may-destroy disk` counts. |
| `vouched-after-cycle` | A standby shard that had just been woken could mend a damaged file with its own old cycle. `may-destroy disk` would then say yes before the disk's batches had lapsed. |
| an index run | It was deleted, and not kept, if the unreadable page was among its filters. One failed read emptied the index. |
| `blobs/unordered/` | An unreadable batch was deleted, and not kept. |
| `running-date`, `evidence`, `rosters`, the newest checkpoint | An error that is not damage counted as damage. The authority then went by its clock in voting to forget dates, and the evidence was later written over. |

## Cause

Each reader had its own idea of a failed read. And the mark took a ready process for one whose shards have all caught up.

## Fix

Readers of whole segments, large blobs, batches and runs try three times (`disk.Insist`), and a segment loses only its unreadable pages. A move removes no unreadable file that it cannot set aside.
Once it has given one up, no archived day counts as whole until the scrub has read it. The mark is mended with the council's last cut, if that is later. The four last readers stop the start.

## Tests

- blob: `TestAMoveGivesUpOnlyWhatStaysUnreadableAndKeepsItsFile` (before: `0 blobs were moved, and 0 files set aside`), `TestAnUnreadableLargeBlobHoldsUpNoMove`.
- index: `TestARunWhoseFiltersCannotBeReadIsSetAside`. The retry of a run's read has no test of its own.
- replica: `TestAnErrorThatIsNotDamageStopsAStart`, `TestAnErrorThatIsNotDamageCostsNoCheckpoint`, `TestAnUnreadableBatchThatIsKeptApartIsSetAside`, `TestANodeThatGivesUpAnUnreadableBlobNoLongerClaimsAllHistory`.
- authority: `TestAnErrorThatIsNotDamageCostsNoRunningDate`.
- shards: `TestAShardThatIsBehindCannotMendTheMarkToAnOldCycle`. That a woken shard gets this far was found by reading.

Each failed before its fix. The errors are simulated, and come from no real bad sector.

## Cost

An unreadable file costs a tenth of a second more. After a move has given one up, the node reports missing days until it has read its whole archive. No format changed.

## The attempt to break it

A second reader spoiled a segment in four ways that leave it readable, and moved it. The move noticed none of them. A second test gave a blob up while the scrub was reading a day, and that day was claimed all the same.
Both are [days-false-claim](days-false-claim.md). The other rows of the table were not attacked.
