# funding-keeps-cancelled-close: funding counted a repo's close without its open

## How it showed

Two gateways cancelled a repo that waited for its date, and were told "The trade will never settle". Until the next commit, `GetFunding` had dropped the open and kept the close.
So the borrower was told that it would be 0.50 short for a loan that it would never get, and the lender counted on a repayment of money that it had not lent.

## Cause

A shard does not know outcomes. For a close, the feed took a cancellation as sure only if it came in the repo's first cycle, since a later one might have missed the open.

## Fix

A close follows its open. A book reads that from the open's marks. The full list asks the council's list of what is open, and only for a close that is held or has an undecided cancellation.

## Test

feed: `TestFundingDropsACloseTogetherWithItsCancelledOpen`, which failed first.
