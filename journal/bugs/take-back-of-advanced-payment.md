# take-back-of-advanced-payment: a lost payment could be taken back after its payee had spent it

The attempt to break [recovery-deposit-counts-twice](recovery-deposit-counts-twice.md)'s fix found it. No release had `--take-back`.

## How it showed

After a ledger's recovery, `--take-back` said that a lost transfer would never be carried out. The issuer had advanced its amount, so a payer who paid anew paid the payee twice.

## Cause

The ledger knew a lost payment by its digest alone. Any other row could use up its id: a void one, or one with a mistyped amount.

## Fix

Of a tag's 12 bytes, 8 now name the signer and the id, and 4 the terms. Other terms under a lost id get `ID_REUSED`, as they did before the loss, and are not recorded.
`--take-back` then sends the payment itself, and says that it is too late.

A longer tag would have cost room in every receipt. Only the signer can search for other terms with the same 4 bytes. It pays those in full, and they repay no more than their payee owes.

Payments after the last receipt have no tags, and can still be taken back. No advance stands in for them.

## Cost

One more hash for each payment. A recovered ledger keeps two records for each lost payment, and looks up each new row. An authority can confirm a guess at a payer and an id without the terms.

## Tests

`TestNoOtherRowTakesTheIDOfALostPayment`.
