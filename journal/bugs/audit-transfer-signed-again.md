# audit-transfer-signed-again: one Byzantine proposer could make a sound history fail every audit

## How it showed

One block of a ledger had a transfer that waited for a lock, the amendment that replaced its payer's key, an abort, and the same transfer signed by the new key. The ledger dropped the first and carried out the second, as it should.
The audit said `receipt 2 gives 101 for ada in CASH, which had 71`, and would have for good. It takes a Byzantine proposer and the holder of the new key, which is within the fault budget.

## Cause

The audit asked the ledger for the answer to a transaction by its id and terms. So it booked the second transfer at the place of the first, ahead of the receipts between them.

## Fix

The audit books a transaction only if the ledger took it with that very signature. See [core-former-key-reads-payments](core-former-key-reads-payments.md).

## Tests

audit: `TestATransferThatIsDroppedAndSignedAgainInOneBlockIsAudited` is the first case, and now passes.

## Cost

One more lookup for each transaction that the audit books.

## The attempt to break it

A second reader played 600 random blocks that had the old key's transfer, the same terms and other terms by the new key, and repeats of rows and instructions, around the amendment and a commit or an abort.
The old key's row took the id in 253, the new key's in 182 and the other terms in 61. Every history passed its audit. Nothing was found.
