# 91. Free deliveries, payments and repos

A member's review found that only outright sales could be settled. A repo booked as two trades kept its close after its open was rejected.

## One amount of zero

The kind is signed, behind a flag in the byte that held `may_hold`, so a sale has the bytes that it had.
The search ranks by cash, and would drop a free delivery first. Three ways were reasoned about, and the last was built.

| option | why not, or why |
| --- | --- |
| A notional value from the cycle's prices | Two members can set that price, and every bound is in cash. |
| Phantom accounts that pay | The search takes the payer for the buyer, in its budgets and in fairness. |
| Count it as marked urgent by its seller | The seller could do that anyway, and the audit checks it already. It displaces one debit at a time. |

The search needed five guards, in bids and divisions. The deep search leaves these obligations as the quick one chose.
The first fuzzing failed only where the oracle owed a payment a place in a securities account that it does not debit. With that mended, 3,000 markets passed.

A mandate was signed for sales, so a venue can send no other kind. A close that outlives the venue's suspension by a year would be a new power.

## Repos

The legs are two parts at consecutive positions. The commit that rejects an open rejects its close, so the council needs no link between them.

- The first plan let a cancellation take whatever was left. One party could then keep the other's request until the open had settled. So a close has a request of its own.
- A suspension, or an open that settles late, could have let a close expire untried. So a paused close's last day moves on.
- Closes wait on disk by the minute. In memory, a day's closes would have taken other trades' turns.
- Feeds name the close's payer as its buyer, so a reader who knows nothing of repos adds up right.
- A motion names repos by their terms and first cycles, since the council knows no identities.

The cost is that a shard remembers a repo for ever, and that a close holds its place until its last day even if its open was rejected.
Random histories found two faults: a reused ruling dropped the wrong close, and the audit allowed no close to end while it had no turn.

A day in which half the trades are repos has 60,000 obligations in a cycle, against a total of 600,000. It takes 5.75 million places, against 400 million. That is arithmetic, and was not run.

## The attempt to break it

The kinds and the calendar went into the audit's hostile histories, and into its mixed ones (`-tags long -mixed-kinds`). Two faults were found and fixed:

- A suspended member could give up a close, so a thief with its key could let an accomplice keep its bonds. Such a request now gets `MEMBER_SUSPENDED`.
- Once its key was replaced, a request for a close was answered from the record of the open. A saved one was refused, and one that was never saved could be acknowledged.

Members without funds can hold places for 400 days, and a motion that ends their repos does not free them. Only their portions and `dated_limit` bound that.
A close that a bar has kept beyond its last day has only the rest of the day on which the bar is lifted.
Funding was read and not tested. Statements, a real cluster and a whole year's retention were not reached.
