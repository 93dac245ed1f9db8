# 104. Payments by their terms

## Problem

A payment without `--id` got a random id, which a note on the disk kept until a result was printed. The review of 68e3ceba showed three wrong answers, three times each:
a new container paid twice, two hosts on one folder both exited 0 for one payment, and a copied note swallowed a new payment. Earlier patches had added links, spares, marks for drills and a `-told` row. Each still trusted a file.

## What was needed

1. No second payment, from any computer, at any age.
2. A refused payment can be tried again.
3. Of two at once, one says that it did not pay.
4. The repeat says when the first was made.

Ledgers and the council already keep every answered id for good, so an id that follows from the terms gives the first. A refusal uses its id up, so the terms give a series, and the command sends the first that is not spent.
It finds that by doubling and halving, since a job that retries a shortfall all night spends thousands.

## Options for the third

Ed25519 is deterministic, so two runs send the same bytes, and get the same answer.

| option | why not, or why |
| --- | --- |
| A nonce in the id, which the ledger leaves out of its key (reasoned) | It needs version 4, so members would be unprotected until the switch. After a recovery a lost payment must come again with its own nonce, which nobody has kept. |
| A new signed field (reasoned) | The same, and every codec and the audit change. |
| A random signature (reasoned) | A token cannot make one. |
| Read first, and nothing more (built first, as part of the next) | Both runs read "unknown". |
| **A claim: a row with random terms that can only be refused, in the same call** | It works on every version, and with 68e3ceba's nodes. It costs one more record, and its share of the quota. |

The claim decides only who says "I paid". If its sender dies before the payment lands, the next run sends the same payment, and exits with 9. So at most one run exits with 0, and sometimes none does.

The read stays before the send. Without it, a run could not tell an old refusal from a `--take-back` that had just ended its own row, and would go on to the next try and pay.
A recovered ledger is the exception: it repeats a lost refusal without recording it. The command sees that the id is still unused after its refusal, and moves on.

A reservation's claim first named only its own member. It was then recorded while the reservation was refused as `UNKNOWN_MEMBER`, and the run that paid after the admission would have said that it had not. Now it names the same parties.

## When

A ledger knows the time of the block. `GetOrders` gives it on request. The council has no time for a request, so a reservation gets its cycle, which version 4 also keeps once it has ended.
68e3ceba's nodes give neither, and the command says so.

## Old notes

A noted id is the payment's first try. Its note is read without locks or ages, since the network says what the id has come to. Once it is seen to be paid, a void row under the terms' id and `-made` tells every other computer, and the note goes.
Voiding an unused noted id would have been simpler. But whoever then repeated with that `--id` would get `ID_REUSED` for a payment that was made.

A computer without the note cannot know of such an id until then. Payments that 68e3ceba finished left no note, so each can be made once more.

## Costs

- A command that reaches nobody cannot know whether an earlier run has paid. It exits with 5, where a first run had 4.
- A receipt's tag of a payment hashes its id and terms. With a random id an authority could not confirm a guess at them, and now it can, as with any id like `pay-1`.
- Notes stay for dates, mandates' numbers, holds and draws.

## Measured

Whole commands against 15 processes on four cores of a busy host, on version 3. Each figure is the median of 25 runs, taken in turn, with the worst in brackets.

| ms | 68e3ceba | without `--id` | with `--id` | a repeat | after 200 refusals, and at first |
| --- | --- | --- | --- | --- | --- |
| `transfer` | 99 (179) | 100 (178) | 89 (186) | 311 (2,144) | 118 and 99 |
| `reserve` | 155 (240) | 187 (280) | 136 (173) | 105 (140) | 174 and 159 |

The last column has medians of ten refused runs. A transfer's repeat came straight after the payment, and so waited for the replicas to agree on its time. The first limit for that wait, 1.9 s, was too short behind 200 ms links.
