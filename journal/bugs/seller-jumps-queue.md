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

So does a ring of five. Netting cannot tell it from an honest chain, and without some bound one small trade could unravel a whole market. `TestARingOfFiveCannotPassOverAnOlderBuyer` is expected to fail.

## Tests

`TestASellerAndAFriendCannotPassOverAnOlderBuyer`, and the audit's random books.
