# late-hold-hides-repayment: a hold that missed a repo's open took the close's proceeds out of funding for good

## How it showed

It was found by reading. A hold that is saved after the open has settled is promised to have no effect. But both parties' funding stopped counting what the close brings in, for up to a year.
No status showed that hold, and no command would release it. A hold that just misses a cut-off does this, and a borrower's own program could do it at any time.

## Cause

The close was counted under the conditions of its open, whether or not that was still open.

## Fix

The same as for [funding-keeps-cancelled-close](funding-keeps-cancelled-close.md): once its open has settled, a close has no conditions.

## Test

feed: `TestAHoldOrACancellationThatMissesTheOpenChangesNoFunding`, which failed first.
