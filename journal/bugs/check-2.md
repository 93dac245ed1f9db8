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

## The attempt to break it

A second reader asked what else a waiting cycle does that the sums do not foresee. A test showed that it rejects the trades of a member who is suspended during the halt: see [edge-barred-funding](edge-barred-funding.md). By reading, the first cycle of a settlement date was also wrong while cycles wait that were cut before a repair of the schedule, which [edge-cancelled-funding](edge-cancelled-funding.md) mends.
