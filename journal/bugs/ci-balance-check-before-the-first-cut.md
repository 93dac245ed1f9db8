# ci-balance-check-before-the-first-cut: a test let a balance check come where it counted on none

This is a bug in a test. The cycle settled every trade, at its second attempt.

## How it showed

In CI on 9ae1b1a, `TestACycleSettlesWhenItsReceiptTakesTwoPages` printed `everybody could pay, and attempt 1 was aborted for a deposit`.
With the moment chosen at which the first slow clock is put right, it failed in 3 of the 6 runs in which that was in the half second before a cut-off, and in neither of the other 2.

## Cause

The test is about a cycle with no balance check before it. But the authority that came back could complete the votes for a balance check just before those for the first cut. That order was inferred from the code and from those runs.
The council then fitted the cycle to figures from before the minting, because the check's receipt had not come. The lock's receipt showed the funds, and the attempt was rightly made again.

## Fix

The clock is put right only once 32 cuts are overdue, when no authority votes for a balance check. The workload, the limits and the assertion are the same.

## Cost

The test takes about 20 s longer.

## The attempt to break it

The test was stalled at its start until 0.52, 0.7 and 4.6 s after time 0, so that a balance check could come before the clocks were slowed. It passed each time. Such a check is answered before the minting, and its figures of the traders are right.
After the longest stall the trades had already settled, so that run tested little.

The council is right to go on before a check's receipts have come. The lock asks for every account that held the fit back, so old figures can cost one of the three attempts, and no trade.
`TestACutBeforeTheBalanceChecksReceiptsExcludesNothing` makes that state in the council, and shows it.
