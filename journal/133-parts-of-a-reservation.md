# 133. Parts of a reservation

## Problem

A reservation could only be drawn or released whole. A creditor owed 25 had to take all of a guarantee of 60, and margin was lowered by locking the smaller amount beside the larger first.
A digest may have only one certificate, so a part needs a digest of its own.

## Options

| option | verdict |
| --- | --- |
| Abort the reservation, reserve the part, commit it, and reserve the rest, in one instruction | Reasoned; the review had shown that it needs no change to the ledger. But a statement would show a release of 60 and two pledges that nobody made. The rest would have a new digest, so an earlier SDK at the member, who has chosen nothing, could not verify its certificate. And the ledger could refuse the two new reservations, so the rest would stay locked only by argument. |
| A certificate with an amount | Reasoned. One digest would have many, and the first promise would need rewording. |
| **A step that splits the part off, and then an ordinary certificate** | Built. The step has no result and unlocks nothing, so receipts and a recovery's replay needed no change. |

The review had a part name what is left as well as what it takes, so that a stale request fails. That needs a new signed field, and lets only one of two concurrent margin calls through.
An id already makes a repeat harmless, so a part signs only its own amount, and a request keeps its bytes.

A part has its own actions, since a draw with a smaller amount has so far been a mistake, and refused. A draw of the whole must name what is left: one that said 60 and took 25 would have told its approver a wrong amount.

Before version 4 a part is refused provisionally, and not as malformed. A node could keep the signed request until the switch, and a beneficiary who took the refusal for final might by then have asked again.

`draw --amount` needs an `--id`. A whole draw can happen only once whatever its id, but a part under a random id is the double payment of [104](104-payments-by-their-terms.md).

## Cost

A reservation without parts has the same bytes in the snapshot, the same record and the same memory: the sums are in a map beside the holdings, and behind a flag in the byte that said `ending`.
Each part counts against its signer's quota, since one reservation could otherwise make a record for every cent.

## The independent check

Its judge counts each part as a reservation of its own that was made together with the whole, so the books, statements and the shared checker needed no second rule.
The load races two parts of just over half. It gives the parts of one reservation different amounts, since a statement does not say which part a movement was.
