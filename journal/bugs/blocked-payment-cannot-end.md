# blocked-payment-cannot-end: a payment behind a lock waits for the whole partition

The review of 0856bba found it.

## How it showed

A withdrawal waits for a cycle's lock. A deposit that would cover it does not end the wait, and it cannot be taken back.

## Cause

What waits is tried again only after a certificate.

## Fix

**There is none yet.** None was tried. Taking one back needs a new signed row.

## Tests

`TestADepositEndsTheWaitOfAPaymentBehindALock` is expected to fail.

## As PROMISES.md listed it, under "Not promised"

- **That a withdrawal or a reservation is answered while a cycle's lock or cover stands in its way.** It waits for the certificate, in a partition for as long as that lasts,
  and cannot be taken back. It is then refused if the cycle has used the funds. The member's later rows may overtake it.
