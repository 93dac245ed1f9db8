# 91 What a ledger leaves with the council

## The problem

A ledger that is recovered with a gap has lost its transactions and its times. So [a deposit could count twice](bugs/recovery-deposit-counts-twice.md), and [old statements changed](bugs/replayed-cycles-dated-anew.md).

## Options

| option | why not |
| --- | --- |
| Every later credit repays the advance (built, at 6a5e9e5b) | It swallowed new payments. |
| After a recovery, signatures name it, so that lost ones are void (reasoned) | A command that is run again signs again, and 0856bba's clients could no longer pay. |
| The issuer signs a list of what was lost (reasoned) | It knows its own mints, and not members' transfers. |
| Receipts carry whole transactions (reasoned) | They are ten times as long, and show the authorities who paid whom. |
| Receipts carry one hash over all of them (reasoned) | A sender has no proof that its own is among those. |
| **Receipts carry 12 bytes of each payment's digest** | Chosen. |

An advance is needed only for a lock whose receipt the council has. Whatever funded that lock came before the receipt, so the receipts name all that an advance can stand in for.
That holds only if no name waits for a later page. So a payment is put off when the next receipt is full, and half of the room is kept for the issuer and for light payers.

The 12 bytes were at first the digest's alone, so [a lost id could be taken](bugs/take-back-of-advanced-payment.md). Now 8 name the signer and the id.

An authority can confirm a guess at a transfer's payer and id, and then at its payee and amount. It saw both balances change before.

Times ride in the same place. Splitting a replay into the lost replicas' blocks would have kept them with no new record, but a day of reservations would then take hours to replay. Each replayed entry has its first time instead.
