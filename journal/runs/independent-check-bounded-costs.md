# The independent check, after the work on bounded costs

[The check](../../test/independent/README.md) was extended from the documents, by somebody who wrote none of the service. Its README lists what it
holds and what it cannot see. Every run had four cores for the 15 nodes and the checker, and two authorities with wrong clocks.

| commit of the service | checker | seed, rate | faults | obligations | cycles, amendments, handovers | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 8a00685 | before the extension | 2001, 400 a second | 20 in 6 m 22 s | 88,757 | 381, 83, 3 | No promise was broken. |
| between 8a00685 and 8b4fe3d | extended, first draft | 1, 100 a second, with workers | those of the short run | 5,840 | 81, 29, 3 | Promise 14 was reported. See below. |
| 8b4fe3d | extended | 1, 100 a second, with workers | those of the short run | 5,472 | 84, 32, 3 | No promise was broken, and every doctored record was caught. |
| 8b4fe3d | extended | 2002, 400 a second | 21 in 6 m 26 s | 80,578 | 363, 93, 3 | No promise was broken. |

Each long run plays every kind of fault once: kills, pauses, partitions both ways and one way, empty, old and damaged disks, a flood, and three replaced
nodes. They had no workers. Commits after 8b4fe3d were not in any of these runs.

## The one report

The load asked `ListReservations` for one holder's reservations, starting after another member's. The authorities refused 55 such calls as `MALFORMED`,
which the judge took for the refusal of a good call. No page can end at such a place, so the refusal is right, but no document stated it. PROTOCOL.md
now does, and the judge demands that refusal of exactly those calls. The load still makes them, with the same seed. The service's code was read to find this cause.
That change to the judge has had no second reading.

## How often the new rules were applied, with seed 2002

| rule | times |
| --- | --- |
| No running balance is overdrawn, or less than what is pledged | 12,375 |
| Unless nodes restart, a time of finality is no later than three replicas showed the commit | 483 |
| A motion releases what it covers | 25 |
| `QUOTA_SPENT` goes only to a member that has sent that much | 163 |
| A knock-on is of an asset that somebody failed to give that member | 48 |
| A commit proof holds, and is of the cycle's true commit | 4,726 |
| A ready node signs, is not behind, and has a log past every handover that it has shown | 20,044 |

No run made netting's budget bind, repaired the schedule, or showed a node that called itself behind. So those promises rest on the service's own tests.

## After the new netting, and shaped trades

Somebody else, who also wrote none of the service, extended the check from the documents. It now shapes trades (B5), works out each cycle's share of value,
and looks for a carried obligation that could have taken the place of a newer debit (11). The host was busy, with a load average of 100 to 260.

| commit of the service | checker | seed, rate | faults | obligations | cycles, amendments, handovers | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| a draft of the shaped trades, before the search's last changes | before the extension | 3001, 400 a second | all 21, in about 7 m 30 s | 142,288 | over 1,000, 134, 3 | **None.** It was ended by hand during its final reads, which the judge reports as a stall. No rule that needs no final state was broken. |
| another such draft | extended | 1, 100 a second, with workers | 8 of the short run's 9 | not counted | about 180 cycles | **None.** It was ended by hand, with settlement 4 minutes behind. |
| between b2779ab and 3319323 | extended | 3002, 100 a second, a worker at each authority | 12 in 3 m 56 s | 19,087 | 211, 58, 3 | No promise was broken. |

The first two runs were the checker's own mistake. They shared four cores, on which even an empty cycle then took over a second, and both were ended to leave time
for the third. So **no run with every kind of fault has been judged on this code**. Seed 3002 had the faults of the short run and those of workers.
It had no flood, no spent quota, no damaged disk, and no kill, pause or partition of arbitrary nodes, but for killing them all.

| rule or situation, with seed 3002 | times |
| --- | --- |
| A shaped trade | 876 |
| Its parts settled in different cycles | 58 |
| Some parts settled, and others were rejected for a shortfall, or were cancelled | 164, and 7 |
| A conflict of shape alone | 904 |
| A carried obligation could not have taken the place of a newer debit | 10,077 |
| A cycle reports the share of value that it settled, and a bound that is no less | 194 |

Only 8 of those cycles reported a share between 0 and the whole, probably because the load's debts of 2^63 swamp the others. So that rule is weakly tested.
The short run's load now has the shaped trades too. Every other actor draws what it drew before.

## All kinds of fault, after the last change to the service

Seed 3003 ran at dba7ad5 on ten cores of its own, with a worker at each authority and 400 obligations a second. It had 39 faults, 134,556 acknowledged
obligations, 357 cycles, 129 amendments and 5 handovers. No promise was broken.
