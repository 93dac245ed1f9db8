# days-5: a rebuild waited for the peers' archive folders

## How it showed

A wiped authority did not come back while the other six archive folders were away.

## Cause

Whole files of blobs were moved by age, with the days' lists and the lasting volumes in them. By reading, age was a poor guide in another way too: a rebuild writes many days at once, so the next move also took days that were not archived.

## Fix

A move first lists what the process's state machines need. Lists and lasting volumes go to a second store in the data folder, `lasting/`. A file with any blob of a day that is not archived stays where it is. The scrub brings back whatever is in the wrong place. A failed write to `lasting/` stops the node, as any other in the data folder does.

## Tests

- replica: `TestWhatARebuildNeedsStaysInTheDataFolder`. With everything moved again, it prints `the list or the lasting volume of day 1 has left`.
- The first case, `TestARebuildWaitsForNoArchiveFolder` in test/faults, printed `the wiped authority did not come back in 45 s`, and now passes.

## Cost

The lasting volumes stay in the data folder for good. After a rebuild, or beside a shard that stands by, it may hold up to twice as many days. Each day's move reads the serial volumes of the days that are not archived, in the background, and holds 8 bytes for each of their batches.

## The attempt to break it

By reading, a second reader found two faults in the first form of this fix. A failed write to `lasting/` left the node running with a store that refused every later move, and a node that was stopped before it was ready could go on to a move. Both were mended before the fix landed. Their tests came later, and each fails with its mend taken out: `TestAFailedWriteOfLastingRecordsStopsTheNode` and `TestANodeThatIsStoppedBeforeItIsReadyMovesNothing`.

Another reader looked, by reading, for a file that is removed before its blobs are synced elsewhere, and found none. A test showed that a move dropped garbled blobs unnoticed: [days-false-claim](days-false-claim.md).
