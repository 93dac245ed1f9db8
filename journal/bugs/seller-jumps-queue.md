# seller-jumps-queue: a short seller can pass over an older buyer

The review of 0856bba found it.

## How it showed

A seller of ten units has a carried sale of ten, and sells five and five to a friend at a higher price. The friend gets them.

## Cause

A carried obligation displaces only one newer debit.

## Fix

**There is none yet.** None was tried.

## Tests

`TestASellerCannotPassOverAnOlderBuyerInPieces` is expected to fail.
