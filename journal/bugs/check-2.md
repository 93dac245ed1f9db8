# check-2: funding netted waiting cycles against each other

## How it showed

In a halt, a member sold in one waiting cycle and bought the same asset in a later one. The read said that there was nothing to fund, and the sale was rejected.

## Cause

The SDK summed by day, and cycles settle one by one.

## Fix

It sums by the first cycle that will try each obligation, and `short` is the most that is lacking after any of those cycles.

## Tests

`TestFundingDoesNotNetAWaitingCycleAgainstALaterOne` is the case that first showed it. Before the fix it printed `"sale" is rejected in cycle 7: bob lacked 1 of XS0000000017`.
`TestFundingTakesWaitingCyclesInOrder` has the orders of sales and purchases, with carried and dated ones.

## Cost

While cycles wait, a read asks for what lets each obligation settle at its first try, though one that is carried might have settled later with less.
