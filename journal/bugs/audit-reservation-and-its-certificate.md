# audit-reservation-and-its-certificate: a history passed in which a reservation was locked after its certificate, or had both verdicts

## How it showed

Five authorities signed instructions that are not on their audit log, and the audit passed. No honest council issues these.

- A reservation was drawn or released, and the member's signed request was then sent to the ledger again, which reserved the amount a second time.
- A reservation was drawn, and the other ledger was given an abort of the same digest. That moves nothing.

AUDIT.md says that a ledger keeps nothing reserved after a certificate, and that a digest has one certificate.

## Cause

A ledger forgets a reservation that has ended. The audit booked the second lock like a new one, and objected only if a second certificate followed.
It compared the two ledgers' verdicts only on digests that one of them had been offered as proposals.

## Fix

The audit fails if a reservation is locked whose digest has a certificate. It also holds each certificate on a digest that a ledger had not locked against the other ledger's verdict.

## Test

`TestAReservationAfterItsCertificateIsFoundPastTheCouncilsEnd`, and a case of `TestASecondCertificateIsFoundPastTheCouncilsEnd`, got `PASSED` from the audit.
The simulator's honest histories still pass.

## Cost

One look-up for each reservation and each certificate. No format changed.

## The attempt to break it

No honest history failed. By test, 362 random histories of ten cycles passed the audit, both whole and divided. They had reservations, draws and releases at random moments
around the locks, releases by motion, suspensions, halts and deadlines.

By reading, the council certifies only a reservation that is held, and by then it has recorded the answer for good. A copy of the request gets that answer and never reaches a ledger.
It asks a ledger again only for a reservation that came back blocked, which has no certificate. A motion that covers such a one only marks it, and the abort follows the receipt that says it is locked.
One that is dropped with its key may come again with the same digest, but it never had a certificate either.
Every honest certificate is on a digest that its ledger has locked or been offered, so the new comparison of the two ledgers has nothing to compare.
