# core-former-key-reads-payments: a replaced key still read its owner's later transfers and reservations

## How it showed

A member's key was replaced, and the member paid and pledged with its new one. An accomplice then sent rows that the old key had signed. Under an id that the member had used they got `ID_REUSED`,
and a right guess at the terms got the row's own result, with the ledger's version. G3 says that a replaced key learns nothing, and gets `KEY_REPLACED` unless that very row was saved.

## Cause

It is the mistake of [intake-3](intake-3.md), which was mended only in intake. The services of the ledgers and the council looked a row up by its id first, and said `KEY_REPLACED` only if that found nothing.
By reading, the same order also told a former key that its owner's quota was spent, and, while the queue was full, whether a sum was there but locked.

## Fix

`Decide` in `apiserver/rows.go` does not look at a row whose key is replaced, unless the state machine took that very row, with that signature. The council already kept the signature. A ledger now keeps a hash of it.

## Tests

- test/governance: `TestAReplacedKeyCannotBeUsedToReadItsOwnersLaterPayments` is the first case. It printed `a right guess at a transfer, signed by the replaced key, is answered {Answered:true Reason: Version:234}`, and three more.
  It also guards the retries of what the old key had done.
- ledger: `TestALedgerKnowsWhichSignatureUsedAnID`.

## Cost

The record of a ledger transaction has 16 more bytes. A former key's retry of a row that got `ID_REUSED` now gets `KEY_REPLACED`, as G3 already said. So does its retry of terms that another signature had carried out.

## The attempt to break it

A second reader held the change against G2, G3 and T3, by reading. Every row that now loses its old answer has one signer, whose key is replaced, and bytes that were not saved, so no promise is narrower than [intake-3](intake-3.md) made it.
A row that was taken keeps its result, also in a call that spans the amendment, and a key that has been used cannot come back.
But `KEY_REPLACED` can now hide a payment that another signature made, and nothing told the sender to keep the id: see [core-key-replaced-hides-payment](core-key-replaced-hides-payment.md). The change also caused [client-lag-taken-for-lie](client-lag-taken-for-lie.md).
