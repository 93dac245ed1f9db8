# A twelfth hunt: kinds and allowances

A model that had written none of the code tried to break version 4's free deliveries, payments alone and allowances, from fc0c981d to dc42bb85. The first runs of allowances were built from their branch, shortly before it was merged.
Each scenario ran on 15 processes from `korvane init`, with cycles of 1 to 12 s, through the commands and gateways. Each that ran to its end was exported, and passed the audit. Up to four networks shared four cores.

## The promises

| of | promise | from |
| --- | --- | --- |
| kinds | A zero needs its kind, no tolerance matches two kinds, and no venue can send one. | E1 |
| | A free delivery goes ahead of its seller's sales. | E2 |
| | A delisting spares payments, and a suspension bars both kinds. | E3 |
| | Dates, holds, cancellations, funding, feeds, statements, proofs and the gateway's sums treat them as any trade. | the guide |
| | 68e3ceba's programs show them with the right amounts, and can neither sign nor prove them. | the changelog |
| allowances | An outage of the council, a ledger or a shard costs no funded trade, if the venue sends again promptly. | V8 |
| | No trade passes a limit, and no more is open than the limits and the cap together. Allowances lapse. | V2, V8 |
| | A revocation or a member's new key ends the allowance, and a prompt one beats the backlog. | V3 |
| | An older mandate has none, and a queue drains across the switch. | V2, V8 |
| | The firm's last word on a mandate wins. | Q1 |

## Finds

| find | seen | end |
| --- | --- | --- |
| A thief who dates its trades draws the cap again after each lapse. With a limit of 1,000 and a cap of 1, four pauses of a ledger left 5,000 due on one day. | 2 runs of 2 | [fixed](../bugs/cap-forgets-open-draws.md). The same script then left 2,000. |
| A mandate that waits out an outage overtakes a later revocation. | 2 members of 2, in one run | [fixed](../bugs/waiting-mandate-beats-later-revocation.md). The revocation then won 4 times of 4. |
| A zero in an edited list of outcomes is signed as a free delivery or a payment. | by hand, and in its test | [fixed](../bugs/edited-outcomes-sign-a-zero.md) |
| `funding` says "you are short of CASH" of a free receipt, and the like of a payment. | 2 runs of 2 | Its author had a fix under way: 19713c20. |
| `mandates` said that 6,000 at most could fall due at once. After eight cycles without a ledger, 20,000 settled together. So did 16,000 with no allowance, and 16,000 after a revocation. | 1 run | That is the rule, and the command now says so. |
| The rulebook said that "a new key" ends an allowance, which a venue's does not. It gave the wait for revocations as 10 s, which is a cycle if that is shorter. | 1 run, and 2 | reworded |
| A mandate that is signed after an outage gets all that was earned, even after a revocation. That was 14 limits in a calm cycle. | 3 runs of 3 | The rulebook now says so. |
| The gateway answers the kind `FREE` by asking for the cash. | 2 runs of 2 | fixed |
| 68e3ceba's `allegements` shows a payment's side with no terms at all. | 3 runs of 3 | The changelog now says so. |

Two things were left as they are. `mandate --revoke` exits with 4 at once if every authority refuses the connection, whatever its `--timeout`, so a member must repeat it. A shape on a payment is dropped, and not refused.

## What held

| scenario | result |
| --- | --- |
| Zeros without a kind, amounts that a kind lacks, a kind stripped from or changed in a signed file, and kinds from a venue | All were refused, in flags, files, the gateway's JSON and sese.023. |
| Each pair of kinds as sides, and a sale with the highest tolerance against a free delivery | None matched. |
| Amounts of 2^63-1, and face amounts past 64 bits at a gateway | Funding added them rightly. The gateway asked for approval. |
| A free delivery against one older sale, and against two newer; pledged bonds and cash; a hold and a cancellation before the trade | The free deliveries went first. Nothing pledged moved. |
| The switch from version 3, then a delisting, a suspension and a restart of all nodes | As E3 says. 68e3ceba's commands and gateway read the trades, and its commands held, cancelled and withdrew them. |
| 1,044 random trades of all kinds under both rules of exclusion, with holds, marks, cancellations and kills | Every member's feed added up to the ledgers' balances. Under the member rule only 14 obligations settled. |
| A day's last cycle with a `book_total` of 13, and 50 chained trades of all kinds that were funded 3 s before it | All settled. |
| Eight cycles without the council (killed, paused, or three killed), a ledger, or the shards' workers | An honest venue at its limit lost none of 98 trades. A dealer with nothing of its own lost none of 32, across the pause and the three kills. |
| A thief across those outages, on a calm day, after the lapse, and with four clocks an hour fast | One limit in each calm cycle. Never more than the cap beyond each cycle's own, and no single trade over the limit. |
| Revocations from a waiting command, from a gateway, and 5 s after the return with cycles of 12 s; a member's new key | Each left the thief one limit for each cycle that had been cut, at most. |
| A queue of version 3 across the switch; mandates from 68e3ceba before and after it | The queue drained, and a revocation ended it. Those mandates had no allowance. |
| Three floods of 80 s, with changes of mandates, lost disks and kills | The audit passed, and no node stopped. |
| A halt, with `short` deposited before its end | All 14 trades settled. |
| A cycle of 6 s changed to 20 s or to 2 s at the end of an outage | No venue's trade was lost. Rows past their `accept_by` were `TOO_LATE`, and the others were saved. |
| All nodes down across midnight | The venue's backlog settled, and so did a free delivery and a payment that were funded after the return. |
| A closed cycle's statement, before and after kills of a replica, a ledger and all nodes | It had the same bytes. |

No outage in these runs lasted a minute, so the ten hours of V8 rest on the state machines' tests. No node lied, and neither page was opened in a browser.

## Runs that failed for other reasons

- 68e3ceba's program refuses a genesis of version 4. Its part was run again on a network that had switched.
- Three runs of allowances looked for the schedule's origin under a wrong name.
- A run with workers and two runs with gateways took each other's ports. All were run again on other ports.
- Two runs at midnight got `BAD_PASS`, since only the nodes' clocks had been moved. They were run again with a build of the command whose clock was moved too.
- One run of the gateway's test could not link, since a file of the build cache had been removed.
