# intake-1: one unsigned batch killed every honest authority

## How it showed

One authority sent a batch with one row, and a bundle of no rows after it. Each receiver panicked while it parsed that, before any check or quota, and did so again after each restart.

## Cause

`readBundle` marked its reader as failed, and `ParseOrdered` went on to call `bundlesFit`, which indexed the rows with the bundle's first row.

## Fix

`ParseOrdered` checks the batch as a whole only if its reader has not failed, and `bundlesFit` itself refuses an empty bundle.

Every other decoder was then read for the same mistake. Two would hash a motion with a change that had failed to parse, and panic: `ReadConfigVersion` and `governance.Read`. They read
only snapshots, which have a checksum or a quorum's word. These and the others that do more with a value than store it now ask `Reader.Failed` first, and `wire.List` returns no item of a list that failed.

## Tests

`TestABatchWithAnEmptyBundleAfterItsLastRowIsMalformed` printed `parsing a batch of 247 bytes panics: runtime error: index out of range [1] with length 1`.
`TestABatchWithAnEmptyBundleStopsNoAuthority` in test/byzantine is the first case, on real processes, where all six honest authorities ended. Both pass now.

The fuzz tests have a seed of every kind of row, entry and change. Even without fuzzing they parse every beginning of those seeds, and five changes of each byte (`mutate.Each`).
With that, `FuzzRead` in governance ended with `nil pointer dereference` before the second fix. `FuzzApplySignedBatch` signs whatever parses, and has a shard apply it.

## Cost

None.

## The attempt to break it

A second reader went through `ParseOrdered`, `bundlesFit` and the checks of rows for another use of a failed or unnamed value, and for a row that parses but that a shard cannot apply: one without signatures that is in no bundle, a bundled cancellation, a side that names a venue. `FuzzApplySignedBatch` also ran for 90 s, 1.2 million inputs. Nothing was found.
