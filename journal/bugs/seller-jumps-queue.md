# seller-jumps-queue: a short seller can pass over an older buyer

The review of 0856bba found it.

## How it showed

A seller of ten units has a carried sale of ten, and sells five and five to a friend at a higher price. The friend gets them.

## Cause

A carried obligation displaces only one newer debit.

## Fix

A carried delivery whose buyer can pay displaces any number of newer debits, and what relies on them, within the accounts of four members ([entry 90b](../90b-fairer-netting.md)).

## Cost

Up to 0.9 points more value is late in tight markets. A sale that its seller marks urgent still gets ahead, as H5 promises.

## What is still open

So does a ring of five. A ring can copy any honest chain at which a claim is refused, so the only cure is to refuse none. 6027f951 tried that, and it stops the ring. But one small trade then unravels much of a market, so it is undone.
These are from `BenchmarkSteadyState`, for twelve cycles of 40,000 on seed 1, with the bound and without:

| market | % late | rejected | honest members named as spenders |
| --- | --- | --- | --- |
| `broker` | 6.93, 11.55 | 4,423, 5,971 | 0, 20 |
| `tight` | 30.60, 31.18 | 21,946, 21,880 | 0, 0 |
| `fails` | 4.98, 5.18 | 3,062, 3,059 | 0, 0 |
| `bare` | 18.27, 17.87 | 20,309, 20,279 | 0, 1 |

`brief`, `dealer` and `squeeze` do not change. The cure would also protect nobody, since one urgent mark does what the ring does.

`TestARingOfFiveCannotPassOverAnOlderBuyer` is expected to fail.

## Tests

`TestASellerAndAFriendCannotPassOverAnOlderBuyer`, and the audit's random books.
