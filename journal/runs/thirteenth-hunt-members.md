# A thirteenth hunt: repos and the new reads, as a member

Somebody who had written none of it used repos, funding, the feed, statements and ISO 20022 on 15 real processes, with a gateway for each member.
Nothing was lost, and no leg of a repo moved without the other. Five reads gave wrong answers, and all are fixed.

| bug | how it was found |
| --- | --- |
| [funding-keeps-cancelled-close](../bugs/funding-keeps-cancelled-close.md) | by reading, and then at two gateways |
| [late-hold-hides-repayment](../bugs/late-hold-hides-repayment.md) | by reading, and then by a test of the feed |
| [released-holds-miss-close](../bugs/released-holds-miss-close.md) | by the books' property test on 60 seeds, with most trades made repos with dates |
| [request-overtakes-outcome](../bugs/request-overtakes-outcome.md) | by reading a feed from the beginning |
| [cut-download-looks-whole](../bugs/cut-download-looks-whole.md) | by killing the authorities, and the gateway, under `curl -0` |

The property test could not find the first two, since the kept sums and the full list were wrong alike.

## Random stories

Two runs made 319 trades among three members with little cash, on two shards and cycles of 2 s. The first ran before the fixes, and the second after.
Seven in ten were repos or loans, most with a close 1 to 10 s ahead. They came as sides or signed by both, with holds, releases, urgent marks, cancellations and withdrawals at random moments.

Each round had one fault while trades were being made: two authorities and a replica killed; an authority and a replica wiped; all 15 killed for 6 s; two replicas away for 7 s;
three authorities paused; every gateway killed; a halt; a suspension and a reinstatement; `release-holds`; a new key; a delisting.

| what was checked | result |
| --- | --- |
| No close was tried unless its open had settled in an earlier cycle, and none was rejected once it had | held |
| Each cancellation that was told `CANCELLED` had won, and no sale's side matched a repo's | held |
| Positions were the deposits, the transfers and the settled outcomes | held |
| After each round, funding's sums were those of the trades' statuses | held. After the delisting `in` was lower than the script expected, since the specification does not count on a barred close. |
| The lists of held trades and of requests were those of the statuses. They, the trades at risk and the sides were the same with `limit` 1. | held |
| A feed that was followed throughout had just the events of one that was read afterwards, once each, and the outcomes of `ListOutcomes` | held |
| One trade's events were in the order of their cycles, when read afterwards | failed before the fix, and held after it |
| The same, when followed live | 8 events of the second run came before an outcome of an earlier cycle. That is expected of a request while a cycle is undecided, as in a halt. They were not traced one by one. |
| `outcomes.csv` had every outcome, and went on from a row's `next`. Proofs named the right leg, state and cycle. | held |

## Single tries that held

- **Edited files.** A half-signed repo with other closing cash, or with its close's columns cut off, is `BAD_SIGNATURE` in both releases.
- **68e3ceba's commands** refuse the columns of a close in `sign`, `countersign`, `submit` and `match`. They prove, hold and cancel no repo. Their `funding` has the right sums, and then fails with `IS_A_REPO`, as `outcomes` and `statement` do after 15 s.
- **68e3ceba's gateway, on one folder with this one,** was asked to approve a repo that this one had taken. It said `unknown`, and signed no sale.
- **Daily sums.** A repo or a loan whose close alone passes the sum awaits approval, also with the largest close. Two closes add up. No repeat of a reference can add, drop or raise a close.
- **Messages.** Sixteen orders of sese.023, sese.030 and sese.020 for one `TxId` were posted in one call, with the counterparty's side before and after. The last word won each time. A sese.020 that is repeated after a repo has opened, or after a suspension, gets `Dnd`.
- **A long feed.** 3,900 matches, their outcomes and 1,950 requests came once each and in order, over four pages.
- **Reservations** with ids such as `a&id=z`, the same for both members, were listed once each with `limit` 1.
- **Downloads** that were broken off failed in curl over HTTP/1.1 and HTTP/2.

## Not tried

No real process crossed a midnight, so `CLOSE_FAILED` was not seen, and funding across days rests on the books' property test. Nor were recoveries, workers, `SearchTrades`' cursor or withdrawals from a ledger tried.
