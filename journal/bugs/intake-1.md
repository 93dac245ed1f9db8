# intake-1: one unsigned batch killed every honest authority

## How it showed

One authority sent a batch with one row, and a bundle of no rows after it. Each receiver panicked while it parsed that, before any check or quota, and did so again after each restart.

## Cause

`readBundle` marked its reader as failed, and `ParseOrdered` went on to call `bundlesFit`, which indexed the rows with the bundle's first row.

## Fix

`ParseOrdered` checks the batch as a whole only if its reader has not failed, and `bundlesFit` itself refuses an empty bundle.

## Tests

`TestABatchWithAnEmptyBundleAfterItsLastRowIsMalformed` printed `parsing a batch of 247 bytes panics: runtime error: index out of range [1] with length 1`.
`TestABatchWithAnEmptyBundleStopsNoAuthority` in test/byzantine is the first case, on real processes, where all six honest authorities ended. Both pass now.

## Cost

None.
