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
