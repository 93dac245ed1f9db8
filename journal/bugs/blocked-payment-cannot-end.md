# blocked-payment-cannot-end: a payment behind a lock waits for the whole partition

The review of 0856bba found it.

## How it showed

A withdrawal waits for a cycle's lock. A deposit that would cover it does not end the wait, and it cannot be taken back.

## Cause

What waits is tried again only after a certificate.

## Fix

A block that credits any account ends by carrying out the waiting transfers and burns that it has covered. A void row under the same id takes back a transfer, a burn or a blocked reservation, which is then refused as `TAKEN_BACK` ([entry 90a](../90a-room-and-waits.md)).

## Cost

Up to four passes over the queue in such a block. A reservation [needs a reminder](blocked-reservation-ignores-deposit.md), since the council hears of no deposit.

## Tests

`TestADepositEndsTheWaitOfWhatItCovers`, `TestOnlyItsSignerTakesBackWhatWaits`, `TestAHistoryPassesInWhichWaitsEndBeforeTheCertificate`, and on real processes `TestRowsWaitForALockThatAnOutageKeeps`.
