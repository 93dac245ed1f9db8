# console-short-by: an account was "short by up to" less than it lacked

Fixed. Found in a browser, in the review of 0856bba.

## How it showed

Five purchases of 300.00 with 300.00 held showed "Short by up to 300.00". The account lacked 1,200.00.

## Cause

The figure was the most that any one trade lacked alone, which is a lower bound and no upper one.

## Fix

The column is "Short by at least", and has the sum over the account's trades, as far as their amounts are of one cycle. Under the `member` rule each amount is already the whole account's.
The sum is exact if the account had nothing left. Otherwise each trade's amount allows for the same remainder, and the sum is too low: the council's records of old cycles have neither the remainder nor the terms.

## Tests

`TestAnAccountIsShortByWhatAllItsTradesLack`, `TestEachPanelSaysOnlyWhatItsFiguresMean`.
