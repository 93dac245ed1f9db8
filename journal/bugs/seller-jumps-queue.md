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

## As PROMISES.md listed it, under "Not promised"

- **That a seller and a friend cannot get ahead of an older buyer.** Fairness is about one exchange at a time, and otherwise the higher value wins. So a later sale
  at a higher price wins for one cycle if its quantity differs. It goes on winning against a carried obligation if it is split into pieces that are each too small
  to make room, or if the friend sells the securities on in the same cycle, so that the exchange would leave the friend short. They can also have an older
  obligation of their own carried. None of this takes anybody's holdings, and the seller is still named as short.
