# The independent check of the real market's limits

Somebody who wrote none of the service read what the documents have promised since 90878896, and ran [the check](../../test/independent/README.md). Every seed was new, and every run is listed.
The host was starved, with a load average of 75 to 220 on 32 cores, so no time here is a measurement. Each run had four cores, and its data folders were in memory.

## The runs

Each command is `go run ./test/independent` with these flags. The commit is the service's.

| commit | flags | faults | obligations | verdict |
| --- | --- | --- | --- | --- |
| 890c7bc3 | `-play days -days 18 -seed 6101` | 9: 36 kills, 5 wipes, a handover, archives away or hung | not counted | No promise was broken. |
| 890c7bc3 | `-play clerks -faults basic -duration 40s -cycle 2s -seed 6102` | 8: 22 kills, pauses, partitions, 2 wipes, 2 rollbacks, 3 handovers | 319 commands | No promise was broken. |
| 890c7bc3 | `-only flood -rate 100 -duration 30s -cycle 2s -seed 6103` | 2 floods | 13,052 | **B3 failed 17 times.** The judge was wrong. |
| 0c39a0e5 | `-faults basic -switch -rate 100 -cycle 2s -duration 40s -seed 6201` | 8: 24 kills, pauses, partitions, 2 wipes, 2 rollbacks, 3 handovers | 34,016 | **B2 failed 38 times, and B3 8.** The judge was wrong. |
| 0c39a0e5 | `-simulate +12`, which drew 855032519 to 855032530 | drawn by each seed | not counted | No promise was broken. |
| 0c39a0e5 | `-faults liars -rate 60 -cycle 2s -duration 40s -seed 6202` | 7 kinds of lie, with 39 kills and 22 wipes | 13,523 | No promise was broken. |
| 0c39a0e5 | `-simulate +4`, which drew 965938512 to 965938515, with the last judge | drawn by each seed | not counted | No promise was broken. |

Neither failed seed was played again. The mended judge passes both of their records. [A second reader](14-changed-tests-limits.md#a-fourth-readers-verdict) found both changes right.

**B3: a doubt about a trade that was then within its mandate.** The judge wanted a rejection behind every doubt of `GetOverruns`. From version 2 a trade that is over may wait for an earlier cycle's room, which no authority can foresee.
The first mending changed nothing, because it ran before the exposures were known. The second explained 5 of the 17. In the other 12 the doubted trade was over only if earlier ones got room, and in the end those did not.
The service's code was read to find that. The judge now allows these two kinds of doubt, only in version 2, over the caller's own mandate, and behind a cycle that has no commit.
It accepts answers that it refused before, but hiding an overrun is judged as it was. The schema's comment on `mandate_cycle` still says "is over", where "may be" is true.

**B2: a page of exceptions that stopped short.** Late cycles use up no try, so after the backlog one cycle carried trades of more than 64 first cycles. The pages ended with a cursor inside the cycle, as the schema allows.
The judge took one page for the whole cycle. It now wants exactly what lies between the cursors, and allows a short page only after 64 first cycles. The client now asks for the next page, but no run here has exercised that.

**Finality fell far behind:** by 67 s with the floods, and by at least 78 s in seed 6201. Both runs caught up. The changelog said that a flood no longer puts cycles behind, and this host could not show it.
The floods also came before the scheduler's last change.

## What is newly promised

| promise | does the check judge it? |
| --- | --- |
| L4, D6: a dated trade without a place is put off, and never rejected | Yes, in the run of days. Not that a place is held until the last day. |
| L4: missed cycles hand on their room | Only that a venue gets no more. Not that anybody gets it, nor the members' limits or the totals. |
| L2: portions by weight, and the sharing of a cycle's intake | No. Only equal portions of places. |
| D2: turns, `book_total` and `LAST_DAY_OVER` | No. |
| V2, V3: a trade waits for its mandate's room | Only that the limits hold. It would pass a rejection of one that should have waited, and a waiting one that outlived a revocation. |
| Mandates are paced after an outage | No. |
| 14: an outage renews no quota | Yes, but no run here spent a quota. |
| 19: floods give way to settlement, and slow readers keep their responses | Only that others are acknowledged. |
| 9, W2: holds grow with distance, and slow nodes are passed over and named | No. |
| P4, P6: larger limits of sides | Sides are judged, but their limits are not reached. |
| Every processor accepts the same signatures | Only this host's path, against the check's own verifier. |
| Certificates name their hosts; `ProofsOnDemand`; totals in `status` | No. |

**Not exercised on real processes at 0c39a0e5:** workers (21), failing disks and power cuts (18, N2), floods, a spent quota, damaged files, the clerks (C1 to C6, S1),
the days (D4, D6, L1, L2, L4, Z2, G6, N5) and the brief's scale (K2, K3, K6).
