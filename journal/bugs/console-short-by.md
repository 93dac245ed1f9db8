# console-short-by: the console told operators the wrong amount that an account lacked

Fixed, at the second try. Found in a browser, in the reviews of 0856bba and of 68e3ceba.

## How it showed

In 0856bba, five purchases of 300.00 with 300.00 held showed "Short by up to 300.00". The account lacked 1,200.00.

In 68e3ceba, "Short by at least" was wrong both ways. A dealer with nothing bought for 1,000,000.00 and sold on for 999,000.00: it needed 1,000.00, and was shown 1,000,000.00.
A buyer with 299.00 bought five lots of 300.00: it needed 1,201.00, and was shown 5.00. Three dated purchases showed only the first.

## Cause

Both figures came from what each trade lacked alone: first the largest, and then the sum. Those amounts leave out the credits that were excluded too, and each allows for the same remainder.
The council's records of a cycle have neither the terms nor the balances, so no figure from them can be right.

## Fix

The panel "To deposit" has `council.Funding`'s sums over the carried obligations, less the council's balances ([108](../108-what-to-deposit.md)). The list of a cycle's shortfalls keeps the most that one trade lacked, under that name.

## Tests

`TestArrearsNeedWhatMakesThemSettle` deposits the figure and wants everything to settle. `TestTheConsoleAsksForTheDepositThatFundingAsksFor` compares the page with the member's own read.
