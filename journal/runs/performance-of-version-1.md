# Performance of version 1

**These figures are protocol version 1's**, but for the gateway's, and the council's benchmark of [dated obligations](#dated-obligations). Version 2 has [its own timings](timings-of-version-2.md).

The number that matters most is p99 time to finality with members short: from a cycle's cut-off until members have
heard from both ledgers that it is committed. Over a whole day it was **56.3 ms** at commit 9a3fc9e. A cycle of 30 million takes
[1.3 s](#on-15-hosts), and one of 300 million [8 to 10 s](#a-million-a-second). Several targets are missed, and each section says which.

Under protocol version 3, acknowledgements and deposits take [longer](eleventh-hunt.md#what-the-fixes-cost) than the figures here, since each waits for a kept head. Finality is a few milliseconds later, and under faults up to a cycle.

## The gateway

On four cores of its own, a gateway carried all of 20,000 instructions a second in calls of 100, and added 4 to 5 ms at the median. It cannot carry so many in calls of one.
That is three runs of `go run ./bench/gateway` at commit 64522a6f.

## What the fixes cost

Commit bfd13bc is from before the fixes in [journal/bugs/](../bugs), and 15bff1a from after all but the last, which changes an exit code. They played the same workload in turn, three times each, on a 32-core EPYC host
that ran nothing else of ours. It has 24 cycles of 2 s, each of 40,000 obligations with 3% short.

```sh
korvane generate --workload w --cycles 24 --cycle-ms 2000
korvane replay --workload w --record r --rtt 30ms --json
```

| round trip between sites | | bfd13bc | 15bff1a |
| --- | --- | --- | --- |
| none | median finality, ms | 47, 44, 44 | 44, 48, 49 |
| | worst finality, ms | 54, 54, 53 | 51, 63, 55 |
| | acknowledgement p99, ms | 141, 134, 158 | 136, 143, 150 |
| | the first authority's µs of processor for an obligation | 43.2, 41.3, 41.8 | 39.9, 42.4, 42.5 |
| | the first authority's peak, MB | 331, 328, 337 | 323, 331, 331 |
| 30 ms | median finality, ms | 212, 210, 212 | 216, 215, 215 |
| | worst finality, ms | 228, 221, 222 | 228, 238, 225 |
| | acknowledgement p99, ms | 285, 283, 276 | 280, 287, 277 |
| | the first authority's µs of processor for an obligation | 41.2, 39.9, 42.1 | 42.5, 42.2, 41.3 |
| | the first authority's peak, MB | 327, 328, 343 | 318, 328, 322 |

The median finality was 3 to 6 ms later in five pairs of runs, and 2 ms earlier in one. The worst finality was 9 and 17 ms later in two pairs, and within 4 ms in the others.
The other figures lie within the spread of the runs, or at its edge. Both commits settled 97.19% of the value in its first cycle.

These cycles do not overlap, so they do not show the one large cost: [a cycle that is cut before the last commit has been reported](../bugs/known-1.md) starts a round trip to the ledgers later. A backlog of empty cycles took 57 ms for each, where it took 34.
Each file in journal/bugs/ has its own fix's cost in availability and in formats. The figures in the rest of this page are from before the fixes.

## Beside PostgreSQL

These are the figures to compare us by. They were taken in a review of commit d4ae1c5, and have not been repeated since. Their records are not in this repository.

| time from cut-off to finality | Korvane | PostgreSQL |
| --- | --- | --- |
| p99 over a whole day, on a quiet host | 41 ms | 118 ms |
| the range of that review's results on quiet hosts | 41 to 75 ms | 118 to 151 ms |
| the worst of 50 cycles, beside 16 busy loops on 32 cores | 116 ms | 129 ms |

So our lead is two or three to one on a quiet host, and most of it is lost on a busy one. With a 30 ms round trip, the same review measured a day's p99 at 219 ms on a quiet host,
and at 1,047 ms on a shared one, where 48 of 111 cycles took two attempts. The larger leads in the next table come from workloads that are [hard on the peer](#how-to-read-it).

## Late deposits, margin storms and a busy host

    CYCLES=8 bench/run.sh late-rtt margin-rtt margin        # and with BUSY=16 for busy loops

[The design journal](../45-late-funding.md) has the designs. Each run has 8 cycles of 40,000 obligations, 3% short, at 1.5 s a cycle and with one cycle of carry, on 32 AMD EPYC cores.
Every record passed `korvane check`. Times are in ms, and three figures are three runs with fresh seeds. Late deposits fund 200 sales in the last 100 ms of each cycle.

**In this table the host was quiet only for the first trial.** In the later runs other work on it kept our cores waiting, for 7 to 76 core-seconds in about a minute where the trial had under 1. The third
run of d4ae1c5 had 219. The last column follows a change that is meant to make a second attempt rarer on such a host, and the column before it took turns with d4ae1c5.

| case | figure | target | d4ae1c5 | first trial, 7 cycles | before that change | now |
| --- | --- | --- | --- | --- | --- | --- |
| Late deposits, 30 ms round trip | worst | 270 when quiet | 335, 332, 798 | 227 | 225, **318**, **297** | 254, **364**, 218 |
| | median | | 320, 312, 555 | 211 | 208, 213, 223 | 220, 240, 212 |
| | attempts a cycle | | 1.8, 1.8, 1.9 | 1.0 | 1.0, 1.1, 1.0 | 1.0, 1.1, 1.0 |
| Margin storm, 30 ms round trip | worst | 350 | 506, 532, 504 | 266 | **463**, 256, 300 | 299, 326, **395** |
| | median | | 468, 473, 479 | 244 | 259, 246, 270 | 255, 277, 278 |
| | attempts a cycle | | 2.7 in each | 1.0 | 1.2, 1.0, 1.0 | 1.0 in each |
| | p99 wait of its events | | 330, 353, 332 | 416 | 481, 418, 464 | 501, 479, 596 |
| Margin storm, no distance | median | | 148, 139, 140 | 67 | 79, 63, 68 | not run |
| | worst | | 175, 188, 591 | 77 | 105, 77, 94 | not run |

Both targets were met in the first trial, and **each was missed in one of the three runs** on the disturbed host. Three more runs followed at 67d2b39, on a quiet host, with 14 cycles of 2 s.
Late deposits were final within **214, 223 and 216** at worst, which meets the target. Margin storms took 274, 277 and **471**, so that target is **missed in one run of three**:
one cycle of that run took three attempts, and we have not found why.
Members' own requests wait longer around a cut-off, since ledger transactions give way to the lock and blocked rows are no longer refused at once.
Deposits that miss the last block before the cut-off count for the next cycle, which took the share settled in the first cycle from 97.00% to 96.93%.
All these runs were made before [a fix](../bugs/core-late-deposit-misses-exchange.md) by which more late deposits cost a cycle a second attempt.

An ordinary cycle still locks only its net debits. That was at most 306 to 318 million in cash, for 2.9 to 3.8 million-seconds a cycle, in three runs. We did not measure d4ae1c5 on that seed;
[an earlier trial](../14-finality.md) had 303 million and 3.5 to 5.8.

**Beside 16 busy loops on 32 cores** the target is 0.6 of the peer's time, and it is met, though only just in the third run. The workload is the peer's own, with four members short, and is the same
in each run. The first run has 47 cycles of 2 s and the others 17.

| | Korvane | PostgreSQL | ratio | d4ae1c5, beside the first run |
| --- | --- | --- | --- | --- |
| worst | 56.5, 58.1, 91.3 | 162, 167, 153 | **0.35, 0.35, 0.596** | 58.6 |
| median | 41.6, 42.5, 44.4 | 124, 136, 123 | 0.33, 0.31, 0.36 | 46.6 |

So d4ae1c5 met that target here too, and we did not reproduce the review's 116 ms. On the generator's own market, with its burst before each cut-off, one run of 12 cycles beside the loops had a median of 46.9 and a
worst of 60.3, against 61.2 and 70.1. Without the loops it had 38.1 and 45.6, against 40.8 and 45.7. The p99 wait for an acknowledgement in those runs was 175 and 134 ms, against 90 and 60. Most of that rise comes from larger batches.

## Beside the first round

Commits d4ae1c5 and 752cd53 played the same workloads in turn, three times each with a new seed each time, on a quiet 32-core host. Each cycle has 40,000 obligations and lasts 1.5 s.
Every record passed `korvane check`.

| workload | | d4ae1c5 | 752cd53 | |
| --- | --- | --- | --- | --- |
| `brief`, 3% short, 24 cycles | median finality, ms | 48, 46, 46 | 40, 41, 43 | quicker |
| | worst finality, ms | 57, 54, 54 | 49, 47, 51 | quicker |
| | value in the first cycle, % | 97.15, 97.18, 97.16 | the same | |
| | acknowledgement p99, ms | 81, 73, 74 | **149, 150, 167** | **slower** |
| `dealer`, 8 cycles | median finality, ms | 48, 48, 55 | 45, 49, 42 | |
| | worst finality, ms | 78, 71, 69 | **91, 99, 74** | **slower** |
| | value in the first cycle, % | 71.1, 70.1, 72.5 | 70.8, 70.1, 72.5 | |
| `tight`, 6 cycles | median finality, ms | 75, 73, 78 | **77, 92, 82** | **slower** |
| | worst finality, ms | 100, 106, 119 | **174, 149, 139** | **slower** |
| | value in the first cycle, % | 73.3, 71.3, 70.4 | **72.3, 70.3, 69.3** | **lower** |

The whole host used 23% less processor time. Acknowledgements wait longer because [batches are now paced](../46-leaner-rows.md). Where many obligations are carried, they now go
first, which costs time and first-cycle value. A whole day's p99 has not been measured again.

### Every shape of the generator

These are eight cycles of 40,000 obligations at 1.5 s a cycle (seed 4108), on a quiet 32-core host. Each figure is the worst finality of one run in milliseconds, from a record that passed `korvane check`.
They are of earlier commits than the table above, which differ in much besides netting. [The design journal](../42-netting-regressions.md) says what was changed, and why.

| shape | d4ae1c5 | 97ece7c | 207b38d | 7ba4c4c | |
| --- | --- | --- | --- | --- | --- |
| `dealer` | 60, 69, 66, 67 | 255, 197, 175 | 116, 94 | **88, 95** | **slower** |
| `tight` | 119, 136 | | 1,093 | see above | **slower** |
| `brief` | 55, 48 | | 60, 55 | | **slower** |
| `cascade` | 50 | | 51 | | |
| `gridlock` | 49 | | 56 | | **slower** |
| `margin` | 157 | | 89 | | quicker, in fewer attempts |
| `messy` | 115 | | 81 | | quicker, in fewer attempts |

The dealer's cycles are as quick as they were until about 25,000 obligations are carried. After that the exchanges for fairness, which d4ae1c5 did not make, cost up to 30 ms.
At 207b38d the median cycle of `brief`, `cascade` and `gridlock` was 3 to 11 ms slower than at d4ae1c5, and even an empty cycle about 3 ms. Called directly, netting accounts for at most 2 ms of that.

At 207b38d every cycle of `tight` was searched deeply, most of them twice. Now about one in 200 is. Its one run at 7ba4c4c ended early, and kept no log. We then found and fixed a panic that such a book can cause. The table above has it timed since.
Called directly, its netting takes about half as long again as it did at d4ae1c5. It settles 72.5% of its value in the first cycle where it settled 73.8%, since carried obligations now go first.

At b2779ab, a cycle with 200,035 hostile obligations beside 40,000 honest ones was final in **1.6, 2.0 and 1.9 s**, and the honest members lost no value. The targets are 5 s and 0.1 point.

    go test -tags long ./test/netting -run '^$' -bench HostileCycle -benchtime 1x -cycle 22s

## Against the targets

![Time to finality of each cycle of a day](finality.png)

    bench/run.sh

reproduces our column of the table, in about an hour; its header says how to set the seed and the number of cycles, and how
to add the peer and the bound. Each case is `korvane generate`, `replay` and `check` with 15 processes on one host, real syncs, and
40,000 obligations every 2 s, each signed on its own by both parties. Every figure is from a record that passed the check, but for two days marked ‡.

The host was a quiet virtual machine with 32 AMD EPYC cores, on shared hardware. The rows marked † ran on a Xeon.
*Baseline* is commit b46afb6, the first that settled a whole workload. *Present* is 9a3fc9e unless a row names another commit. The table has not been measured again since
the limits on what each message may cost were added, from 397bfdb on. In [three shorter runs](../34-worst-costs.md#what-all-the-bounds-cost-an-honest-network) they made an ordinary
cycle about 3 ms slower, and a margin storm about 20 ms. The *peer* is what a user would otherwise build: netting in SQL and two-phase commit over PostgreSQL 15, with one trusted
coordinator, no quorum and no signatures in the timed path. It is not in this repository. Times are in ms. Where there are three figures they are
three runs, with seeds 91 to 93, in which baseline and present took turns. The peer's cascades, and the baseline's day, ran earlier,
with other seeds, on another host of the same kind.

| case | figure | target | baseline | **present** | peer | |
| --- | --- | --- | --- | --- | --- | --- |
| The whole day: 288 cycles, 11.5 million obligations, 3% short | finality p99 | 1.5 times the peer's | 171.0 | **56.3** | [not like for like](#how-to-read-it) | met |
| | p50; worst | | 117.5; 378.0 | 46.2; 101.7 | | |
| | acknowledgement p99 | 150 | 53.4 | 61.5 | | met |
| | largest process, MB | 1,000, and flat | 491 | 575 | | met, and nearly flat |
| | its audit, s | 120 | | 78 | | met |
| The same shape, 8 cycles | worst finality | | 164, 124, 138 | 44, 63, 40 | | |
| | median | | 116, 105, 118 | 40, 43, 36 | | |
| The whole day with a 30 ms round trip (174ee74) | finality p99 | 750 | not run | **246.4** | | met |
| | acknowledgement p99 | 400 | not run | 266.8 | | met |
| A cascade 70 waves deep, 4 cycles | worst finality | a fifth of the peer's | 124, 120, 116 | **44, 55, 44** | 1,736, 1,920, 1,807 | met |
| The largest dealer short, 10 cycles | worst finality | a fifth of the peer's: 88.0, 78.1, 80.3 | 189, 169, 187 | **73.6, 67.9, 81.1** | 440, 390, 402 | **missed in one run** |
| | median | | 135, 131, 124 | 47, 52, 49 | 291, 309, 292 | |
| Value in the first cycle, 3% short † (174ee74, seeds 101 to 103) | % | within 0.1 of 97.11, 97.41, 96.90 | | **97.07, 97.37, 96.86** | | met |
| The same, funded to 90% † | % | above greedy's 64.5, 53.0, 65.2 | | **67.4, 60.2, 68.2** | | met; 29, 35 and 27 below the bound |
| 5,000 reservations and withdrawals racing each cut-off, 5 cycles | worst finality | 500 | 275, 527, 246 | **208, 130, 109** | | met |
| | p99 wait, over all those events | 500 | 130, 346, 105 | 159, 81, 77 | | met |
| An authority and a replica of each ledger die at a cut-off, 6 cycles | worst finality | 1,000 | 140, 136, 141 | **98, 93, 101** | | met |
| 60,000 obligations a second for 16 s | worst finality | 1,000 | 307, 301, 298 | **88, 115, 89** | | met |
| | µs an obligation, at the busiest authority | 40 | 48.4, 48.1, 48.1 | 36.0, 39.7, 37.7 | | met |
| The console open and 600 feeds attached, 16 cycles (acf942d, seed 61) | worst finality | no worse than without: 60, 49, 49 | | **51, 47, 53** | | met |
| | median | without: 47.0, 42.2, 41.7 | | 45.7, 42.6, 41.9 | | |
| One cycle of 4 million; 6,000 members (d7d70c9, seeds 71 to 73) | finality | half the peer's | | **1,633, 836, 877** | 7,035, 5,368, 6,317 | met |

An authority's memory, sampled each minute, went from 271 MB to 321 MB over the day, and by 3 MB a minute at the end. Its peak came
later, while every status was read and the history exported.

## How to read it

**The miss.** With the largest dealer short, one run of three was 0.8 ms over its target, so we are at that target and not safely under it. An earlier three, of 7ac90cf
on a host that kept our cores waiting, had worst cycles of 130, 150 and 75 ms against targets of 130, 123 and 105. The four rounds of ordering take
about 26 ms whatever is in them, which leaves some 50 ms for everything else, a stall of the host included. Such a cycle excludes up to 41,000 obligations, and
that choice is serial. [The design journal](../15-netting-at-scale.md) has the designs that were tried. They took the median from 80-105 ms to 61-68 on that host,
and cost 0.3 to 0.4 points of value at 90% funding.

**These workloads are hard on the peer.** It can only exclude whole members. With shortfalls spread over all
firms it settles next to nothing (0.001% of the day's value, against our 97%), and carries 120,000 obligations into every cycle,
which slows it, so we give no figure for its day. With nothing carried, its worst of 8 cycles was 152 ms, and 215 ms with the largest dealer short (3 cycles). On
its own gentler workloads it has been measured at about 130 ms. Against 215 ms, the dealer's target would be 43 ms, and we would miss it in every run.
In the cycle of 4 million it excluded every member and applied no leg, where we applied half a million.

**Acknowledgements were slow in that cycle of 4 million**, with a p99 of 1.6 to 2.1 s. Its 90 s end in a burst, which one host
for all seven authorities could not keep up with, and it ran before the fix that the Market tier's first run led to. We did not measure how much each did.

**Whole days are single runs**, at twelve minutes each. These are all that there were of the present design:

| day | host | p50 | p99 | worst | acknowledgement p99 |
| --- | --- | --- | --- | --- | --- |
| 75d0c0e, before merges were paced and the balance check's lead was fixed | EPYC | 64.5 | 270.4 | 445.1 | 142.5 |
| a51fd8e | Xeon | 50.6 | 65.8 | 292.2 | 63.7 |
| 53ff841 | EPYC | 53.9 | 68.5 | 74.1 | 61.7 |
| 5d91366 ‡ | EPYC | 45.2 | 54.2 | 56.1 | 60.5 |
| 9a3fc9e | EPYC | 46.2 | 56.3 | 101.7 | 61.5 |
| a51fd8e, with a 30 ms round trip | Xeon | | 337.8 | | 263.1 |
| 5d91366 ‡, with a 30 ms round trip | EPYC | 220.0 | 240.2 | 245.3 | 266.2 |
| 174ee74, with a 30 ms round trip | EPYC | 217.8 | 246.4 | 333.4 | 266.8 |

‡ The check was run on these two, but our script kept only the end of what it printed, and lost its verdict. So both were run again.

In the 292 ms cycle both ledgers stood still for the same quarter of a second, so it was probably the disk that they share.
The log waits for three syncs a block, and is only as steady as the disk. Trial runs made straight after 20 GB had been
deleted had worst cycles of up to 491 ms in a margin storm. We do not know what made one cycle of the last day take 102 ms.

**Processor time depends on how many rows members send in a call.** The replay gathers them for 12 ms, and the baseline's for 4,
which is part of the difference between the two columns. It is also why acknowledgements are a few ms slower than the baseline's.
Six hundred feeds and the console add 8 to 10 µs to each obligation.

**Value.** With every account funded to 90% of its need, the linear program's bound is out of reach, because it splits
obligations. On two other seeds, a bound that keeps them whole was 69 to 70%, and an earlier version was 3.2 to 3.4 points below it. On
harder markets of our own making, 3% short, we were 0.13 to 0.48 points below the linear program
([journal](../03-shortfalls.md)).

## Where the time goes

    KORVANE_LOG=debug korvane replay --workload W --record R --data DATA && bench/trace.py DATA R

Medians of the Xeon's day, from before netting was shared among cores. Netting and the certificate have since become quicker, and the whole by 4 to 8 ms.

| step | ms after the cut-off | took |
| --- | --- | --- |
| the council orders the cut | 6.1 | 6.1 |
| it takes the last batches, nets, and signs the lock | 21.4 | 15.3 |
| TitleNet orders it | 30.1 | 8.7 |
| it locks, and signs the receipt | 33.0 | 2.9 |
| the council orders both receipts | 38.8 | 5.8 |
| it signs the certificate | 40.5 | 1.7 |
| TitleNet orders that | 47.4 | 6.9 |
| it applies the legs, and members hear | 50.7 | 3.3 |

The next bottleneck is the four rounds of ordering, and after them netting, which begins only at the cut.
[The design journal](../14-finality.md) has the two trade-offs, and what failed.

## Value settled

These are first cycles of 40,000 obligations in which members are very short. [The design journal](../35-netting-value.md) describes the books, and the bound, which keeps obligations whole.
Each row is five seeds (7401 to 7405) that played no part in tuning. The new values and the finality come from `korvane replay` on 15 processes at commit 7ba4c4c, and all the records passed `korvane check`.
The old values are from calling the earlier netting directly, on five other seeds.

| book | old, % of value | new, % of value | old, points below the bound at worst | new | target | finality on four shared cores, s |
| --- | --- | --- | --- | --- | --- | --- |
| `broker3` | 95.1 to 98.1 | 96.5 to 98.3 | 2.28 | **0.17** | 0.3 | 0.1 to 0.2 |
| `broker10` | 85.2 to 93.2 | 91.7 to 93.7 | 7.35 | **0.50** | 1 | 1.0 to 1.7 |
| `fund50` | 28.1 to 29.0 | 30.3 to 32.2 | 4.44 | **0.98** | 1.25 | 0.9 to 2.1 |
| `fund90` | 49.6 to 51.0 | 51.3 to 52.1 | 3.65 | **1.23** | 1.75 | 1.3 to 2.0 |
| `cash10` | 69.3 to 77.4 | 76.0 to 79.2 | 8.59 | **1.37** | 2 | 1.2 to 2.4 |
| `cash1` | 5.5 to 6.4 | 72.9 to 77.0 | 72.45 | **1.98** | 5 | 1.4 to 2.1 |
| `dealer` | 68.6 to 74.7 | 85.8 to 87.9 | 22.42 | **4.19** | 5 | 3.6 to **5.6** |
| `cash50` | 86.7 to 88.3 | 85.1 to 88.2 | 0.39 | **0.15** | 0.3 | 1.0 to 2.3 |

Every target for value is met. By count, `cash50` settles 93.9 to 94.5%, where it settled 84.5 to 86.8% and the target is 93%. None of these five `broker3` had a cliff. Nine earlier seeds that had one
ended at most 0.17 points below the bound. Of five other seeds, the worst `dealer` was 4.8 points below, and the worst `cash50` 0.29, so those two targets have little room.

**The target of finality within 5 s was missed in one of the 40 runs**, where the first deep search missed it in 21. All seven authorities made the same search on four cores of a busy host.
One search takes 0.3 to 0.8 s on one such core, and about 1.5 s for `dealer`.

**The trade between value and finality** is the `effort` rule. These are seed 7401, on the same four cores. The shares of small and large members are those of the smallest 300 and the largest 25,
from the same records. Where cash is scarce, small members settle about a quarter less of their value than large ones.

| book | `quick` | `deep`, the default | `quick`: small and large, % of value | `deep`: the same | `deep`: % by count |
| --- | --- | --- | --- | --- | --- |
| `broker3` | 98.0% in 0.2 s | 98.0% in 0.1 s | 98 and 98 | 98 and 98 | 98 and 98 |
| `broker10` | 91.0% in 0.3 s | 91.9% in 1.0 s | 91 and 91 | 92 and 92 | 94 and 95 |
| `fund50` | 28.8% in 0.3 s | 31.5% in 1.1 s | 31 and 29 | 33 and 31 | 57 and 58 |
| `fund90` | 49.1% in 0.3 s | 51.4% in 1.3 s | 54 and 48 | 56 and 50 | 65 and 65 |
| `cash10` | 67.5% in 0.3 s | 77.9% in 1.6 s | 39 and 71 | 61 and 81 | 72 and 84 |
| `cash1` | 6.3% in 0.5 s | 75.5% in 1.6 s | 8 and 6 | 59 and 79 | 69 and 82 |
| `dealer` | 73.1% in 0.3 s | 87.4% in 3.8 s | 73 and 72 | 87 and 87 | 88 and 88 |
| `cash50` | 87.5% in 0.2 s | 87.6% in 1.2 s | 83 and 89 | 83 and 90 | 90 and 95 |

An ordinary book is not searched deeply at either effort. A generated cycle of 2.9 million, 3% short, was final in 1.5 s on those four cores at the default effort.
Four unfunded obligations of two members used to add a second to a cycle of 40,000, and now start no deep search. A whole day's p99 has not been measured again.

## Shaped trades

In the market `fund90`, of 40,000 trades in one cycle, every account holds 90% of what it needs. With whole trades, about half of the value settles. The target was at least
87% with at most twice the obligations, and it is met. `korvane replay --shape 4000000` halves each trade of more than 4,000,000 cents until its last part
is no larger. Every figure is from a record of the running cluster that passed `korvane check`, and each range is over the seeds.

| trades | netting | seeds | obligations | value settled | time to finality |
| --- | --- | --- | --- | --- | --- |
| whole | before it was rebuilt | 5 | 40,000 | 48.9 to 51.6% | 0.2 to 0.4 s |
| whole | deep, the default | 5 | 40,000 | 51.3 to 52.1% | 1.3 to 2.0 s |
| shaped | the first deep search | 5 | 73,669 to 74,982 (1.84 to 1.87 times) | 90.2 to 90.5% | 7.3 to 10.9 s |
| shaped | deep, the default | 5 | about as many | **89.7 to 90.1%** | 0.2 to 0.4 s |

All 15 processes shared four cores of a busy host, so seven authorities searched on those at once, and the times are no measure of a real network.
On the shaped book a deep search buys only 0.3 points, so the cheap test now declines it. The rows have different seeds. [The design journal](../41-shaping.md) has other ways to shape it.

## What an obligation costs

`go run ./bench/market capacity KORVANE signed|sides|venues` finds the most rows a second that hold for 30 s with a p99 wait under 2 s, once ten million are retained. `-rate` tries one rate, and `-cut` adds a power cut. Flags of `replay` may follow.

[bench/cost.sh](../../bench/cost.sh) plays 12 cycles of two seconds at 60,000 obligations a second, with uneven traffic and 3% short, and checks the record. It gives all of the busiest authority's processor time,
and all of one authority's data folder, for each obligation. These are three seeds, with old and new in turn on a quiet host of 32 cores. The first seed ran before signatures were verified in larger sums.

| | d4ae1c5 | signed by both parties | from venues |
| --- | --- | --- | --- |
| processor time, µs | 39.3, 40.7, 38.7 | 30.9, 29.8, 30.5 | 9.5, 9.8, 9.9 |
| as a share of d4ae1c5's | | 0.79, 0.73, 0.79 (target 0.8) | 0.24, 0.24, **0.26** (target 0.25) |
| disk, bytes | 257, 257, 257 | 173, 173, 173 (target 175) | 47, 47, 47 (target 60) |
| acknowledgement p50, ms | 62, 66, 61 | **100, 113, 114** | 61, 62, 63 |
| acknowledgement p99, ms | 167, 220, 167 | **191, 278, 242** | 100, 139, 142 |
| worst finality, ms | 94, 159, 105 | 88, 79, 89 | 86, 84, 93 |
| largest process, MB | 306, 305, 294 | 393, 405, 395 | 328, 325, 334 |

The margins are thin, and one run from venues missed its target. The figures for disk include 8 bytes for the log and the checkpoints, which do not grow with history, and lack about 4 for the newest records, which
were still in memory. Trade ids had five to eight characters, and each further one costs a byte.

**Acknowledgements wait longer under load**, because [fewer blocks and batches](../46-leaner-rows.md#blocks-cost-more-than-rows) are half of the saving for a venue's row. At 20,000 signed obligations a second their
p99 went from 62 ms to 131 ms, against a target of 150. An obligation then cost 43 µs where it had cost 64, and median finality was 44 ms where it had been 41. That is one run of each.

With 6,000 members, 100,000 securities and four shards, a row from a venue cost 13.5 µs at 60,000 a second, in one run. The next bottleneck is the signatures for a signed row, and the log's blocks for a venue's.

## Dated obligations

These are single runs on four cores of a busy host, with uneven trading among 600 members, and 3% of trades that cannot settle. They come from two benchmarks, and not from records that
`korvane check` has passed. [Version 2's timings](timings-of-version-2.md) have the full size on a cluster. An ordinary cycle has 40,000 plain obligations.

| one council alone, with its records on disk (`BenchmarkDates` in internal/core/council) | work after the cut, median | records written |
| --- | --- | --- |
| an ordinary cycle | 21 ms | 170 KB |
| beside 35.2 million that wait, in 15 MB of heap | 13 ms | 169 KB |
| the same, and it saves 40,000 more for later | 46 ms | 953 KB |
| 11.7 million fall due, and 344,000 of them fail | 1.1 s, after 16 s before the cut, in 2.2 GB | 45 MB |
| beside those that go on failing | 214 ms, and 239 at worst | 522 KB |

With 35.2 million waiting, a snapshot has 3 MB, and restoring it takes 78 ms.

| 15 processes on four cores, in version 1 (`BenchmarkDates` in test/faults) | from the cut-off to finality, median and range of 7 cycles |
| --- | --- |
| an ordinary cycle | 131 ms (105 to 150) |
| beside 3.84 million that wait | 145 ms (115 to 174), which is 11% more, and inside the noise |
| the same, and it saves 40,000 more for later | 167 ms (126 to 192) |
| all fall due | 2.7 s, once |
| beside 117,000 that go on failing | 746 ms (445 to 1,034) |

There all seven authorities net on the same four cores. They all restarted in 6 s while the obligations waited.

**A trade that comes as two sides costs more.** At 6,000 a second on four shared cores it took 82 and 90 µs, and about 890 bytes, where a countersigned one took 55 and 50 µs, and 180 bytes. Before matching was added that
was 50 and 53 µs. Sides have not been measured on a quiet host, or at a higher rate. [The journal](../53-matching.md#what-it-costs) has the waits.

## At the brief's real pace

[bench/idle.sh](../../bench/idle.sh) adds up the processor time of all 15 nodes. These are three runs of each build on a quiet host of 32 cores, over 10 s when idle and 16 s
between cut-offs at 133 obligations a second from one client. The first two builds took turns, and the third ran later. The records were checked.

| | d4ae1c5 | efb8a33 | 5f2d07f | target |
| --- | --- | --- | --- | --- |
| cores when idle | 1.28, 1.12, 1.24 | 0.138, 0.136, 0.147 | **0.139, 0.138, 0.139** | 0.15 |
| cores at 133 a second | 5.7, 4.9, 5.6 | 1.17, 1.18, 1.15 | **0.89, 0.88, 0.94** | 1 |
| acknowledgement p99, ms | 27, 23, 36 | 118, 118, 118 | **117, 118, 118** | 150 |
| worst finality, ms | 33, 27, 31 | 33, 29, 31 | **27, 28, 28** | no worse |

The figure at 133 a second includes the replay's four readers of positions. It leaves out the cut-off, and the burst before it, which come once in five minutes.
With 600 separate clients an earlier build used about a third more, on a busy host.

## Thin links

    go test -tags long ./test/faults -run XXX -bench 'Rebuild$' -benchtime 1x -timeout 30m
    go test ./internal/replica -run XXX -bench Megabyte -benchtime 1x

These are single runs on four cores of a busy Xeon. The links are relays on one host, which lose no packets.

A wiped authority is rebuilt after the logs have been pruned. The target is that it receives at most 1.3 times its history over 30 Mbit/s and 150 ms, and that is met.

| link | history | received | ratio | ready after |
| --- | --- | --- | --- | --- |
| **30 Mbit/s, 150 ms** | 83.0 MB | 90.5 MB | **1.09** | 30.1 s |
| the same, with up to 30 ms of jitter each way | 86.4 MB | 93.1 MB | 1.08 | 27.6 s |
| 10 Mbit/s, 30 ms | 86.9 MB | 104.4 MB | 1.20 | 84.3 s |
| no cap | 88.2 MB | 92.5 MB | 1.05 | 2.1 s |

An entry of 1 MB is ordered over links of 8 Mbit/s. The target is 15 s, and that is met, though only just when seven nodes each have one line for all that they send.
The second entry is quicker because the timeouts remember the first.

| 8 Mbit/s for | 4 nodes: first, second | 7 nodes: first, second |
| --- | --- | --- |
| **each pair of nodes** | **3.4 s**, 1.1 s | **3.8 s**, 1.1 s |
| all that a node receives | 5.4 s, 1.1 s | 7.8 s, 1.7 s |
| all that a node sends | 7.4 s, 3.1 s | 14.3 s, 6.3 s |

[The design journal](../28-streams.md) has what was tried, and what the streams cost on saturated cores.

## Overload and recovery

Three networks ran side by side, each on 15 virtual machines with a 30 ms round trip between any two, and a driver of 8 cores. An authority had 2 cores and a ledger replica 1.
Three more networks gave each authority two workers, on machines of 1 core, and had drivers of 6. The hosts' speed varies, and their tunnels use the same cores.
There were 600 clients unless the row says otherwise. The largest member sent a quarter of the rows, and a *light* member is one of the 524 or so that each sent under a thousandth.
Cycles were 10 s, and one member in fifty had no bonds. Each figure is one network's, from a record that passed `korvane check`. Waits count from when a row was due, so they include the driver's lateness.

Capacity is what was saved in a minute in which somewhat more was offered. "Before" is from a review, with one client and authorities of 3 cores.

| | target | before | now | |
| --- | --- | --- | --- | --- |
| capacity with one client | | 63,000 | 71,100, 74,900, 74,700; later 61,700, 62,100, 63,900 | |
| capacity with 600 | 70% of that | | 62,600, 65,100, 65,500, which is 87 to 88% of the higher figures | met |
| capacity with 600, and workers | | | 52,000, 44,200, 41,400 | |
| twice capacity for 30 s: saved | 90% of capacity | 76%, at 180% | 93%, 97%, 96% | met |
| a light member's wait | under 2 s | | p99 1.5, 1.3, 1.3 s; worst **2.3, 2.3, 2.0 s** | met at p99, **missed** at worst |
| worst finality | cut-offs on time | | 541, 604, 530 ms, against 458, 542, 464 in the cycle before | met |
| an authority's memory | flat | | 390 to 435 MB in the first 10 s, then 450 to 520, and at most 540 until the backlog was gone | levels off |
| status | shows the backlog | said all was well | `OVERLOADED`, with 1.4 million rows held back and the oldest 21 s old | met |

All nodes then lost power for 10 s, at 80% of their own network's capacity, in a run of 115 s. Before, p99 was 88 s, and waits never became normal.
Normal means a p99 under 2 s from then on, and is counted from the power's return. There were two rounds before restarts were made shorter, and [three after](#power-cuts-with-shorter-restarts). In all of them old rows earned a larger share, in the first with a smaller limit. They [no longer do](../bugs/known-10.md).

| | p99 wait (target 25 s) | normal again (target 80 s) | |
| --- | --- | --- | --- |
| power lost in the middle of a cycle | **26.6**, 22.6, **25.6** s | 52, 52, 52 s | p99 **missed** in two |
| the same with workers | 23.1, 24.9, **29.3** s | 45, 35, 45 s | p99 **missed** in one |
| power lost within 2 s of a cut-off | **28.5**, **33.5**, 24.5 s | not when the load ended, after 66 s; p99 was then 9, 9 and 6 s, and falling | p99 **missed** in two; recovery **not shown** |
| the same with workers | **29.3**, **28.8**, **28.5** s | 55, 45, 45 s | p99 **missed** |

So the service recovered, but **the target of 25 s was met in only 4 runs of 12**. Nothing was saved for 13 to 18 s, since nodes took seconds to restart, and the rows of that time were most of the tail.
The second round's hosts saved about a tenth less than the first's while they worked off the backlog. The later figures for one client were taken just after that round, and after calls that queue had been made smaller.
We do not know which of the two lowered them. With workers the drivers were up to 3.6 s late at p99. [The journal](../43-flow-control.md) has the earlier and worse rounds.

```sh
go run ./bench/market steps -seed 1 overload 32000:10 130000:30 10000:20     # rows a second, and seconds
korvane init --hosts hosts.txt --dir cluster --workload overload --begin-in 1m
korvane replay --workload overload --record record --cluster cluster/genesis.json --clients 600
korvane check --workload overload --record record
go run ./bench/market saved overload record 0-10 10-40 40-60
```

### Power cuts with shorter restarts

Restarts have since been made shorter. The council and the ledgers now take a checkpoint after so much work, and not only after 16 cycles.
This is one run of each build, with all 15 processes on 4 cores of a busy host. Venues sent 200,000 obligations in each 10 s cycle (seed 4311). Every process was killed about 4 s after the sixth cut-off, and started 3 s later.
Both records passed `korvane check`.

| | before | now |
| --- | --- | --- |
| an authority's processor time until it has caught up | 2.0 to 2.5 s | 0.9 to 1.4 s |
| a TitleNet replica's | 0.52 to 0.56 s | 0.24 to 0.27 s |
| time with no acknowledgement, of which 3 s is the outage | 9.6 s | 6.8 s |
| p99 wait | 10.5 s | 8.8 s |
| finality of the six cycles before the outage | 662 to 900 ms | 472 to 814 ms |
| an authority's data folder at the end | 73.6 MB | 73.6 MB |

The kill came just after a checkpoint of the council, which is the best case here and the usual one when a cycle has over 262,144 obligations. It also came early in the shard's
stretch of about 550,000 rows between checkpoints, in both runs. That stretch is unchanged, and is now most of a restart.

The power cuts on separate machines were then repeated (commit 90e11d4), three networks at a time, laid out as above but with every driver on 8 cores. These are all nine runs that were made.
Every record passed `korvane check`, and no node crashed. The load lasted 145 s, at 80% of the capacity measured above; capacity was not measured again.
A longer run dilutes the tail, so the first p99 is of the rows due in 115 s around the outage, as before, and the one in brackets is of the whole run. Waits were judged normal in stretches of 5 s.

| power lost | seed | rows a second | nothing saved for | p99 wait (target 25 s) | normal again (target 80 s) |
| --- | --- | --- | --- | --- | --- |
| in the middle of the fourth cycle | 6101 | 51,200 | 12.2 s | 24.7 s (24.4) | 65 s |
| | 6102 | 51,200 | 11.7 s | 23.2 s (23.0) | 75 s |
| | 6103 | 51,200 | 11.5 s | 24.6 s (24.1) | 75 s |
| the same with workers | 6111 | 41,600 | 12.9 s | **30.1 s** (29.8) | **not** when the load ended, after 100 s; p99 was then 2.8 s |
| | 6112 | 35,400 | 12.6 s | **27.4 s** (27.1) | 45 s |
| | 6113 | 33,100 | 11.9 s | 22.2 s (21.9) | 30 s |
| about a second before the fifth cut-off | 6121 | 51,200 | 12.6 s | **29.4 s** (28.8) | **not** when the load ended, after 86 s; p99 was then 11 s |
| | 6122 | 51,200 | 12.4 s | **25.2 s** (24.9) | **not** then; p99 was 6 s |
| | 6123 | 51,200 | 12.5 s | **30.2 s** (29.9) | **not** then; p99 was 9 s |

**The time with nothing saved fell from 13 to 18 s to 11.5 to 12.9 s, but the p99 target was met in only 4 runs of 9, and the target for normal waits in 5.** Both were met in all three runs without workers in
which the power failed in the middle of a cycle, narrowly, and there waits became normal later than before (65 to 75 s, against 52). Those networks saved 61,000 to 63,000 a second while they worked off the backlog.
After the cut just before a cut-off, the same machines saved only 55,000 to 58,000, and we do not know why. The network of seed 6111 already had a p99 of 8 to 11 s before the cut, so its load was probably over 80% of its capacity.
A cut just before a cut-off was not repeated with workers.

## Market tier

This is 750 times the brief: 6,000 members, 100,000 securities, and 100,000 obligations a second in five-minute cycles, 3% of them
short. The largest dealer buys a fifth of them, and the rate doubles in the last 30 s of each cycle. Every authority verifies both
signatures on each. Every time and rate is from a record that passed `korvane check`, and each is from a single run.
[CAPACITY.md](../../docs/operators/CAPACITY.md) says how to repeat them, and [the journal](19-market-tier.md) what went wrong first.

### On 15 hosts

Run E had no workers. Each authority was one process on 8 cores, with 4 shards, and each replica of TitleNet had 4 cores and of ReserveLedger 1. Three further hosts drove
it. It had two cycles, and carried nothing (commit 8dc5230, seed 4801). Run A, which is described below, carried for one cycle, so its later cycles had more to net.

| what | target | before: run A | now: run E | |
| --- | --- | --- | --- | --- |
| Hosts, without the drivers | 15 | 29 | **15** | met |
| Worst finality, with 3.0 million legs | 2 s | 4.5 s (4.0, 4.5, 3.9) | **1.28 s** (1.28, 1.10) | met |
| Acknowledgement p99 | 1 s | 168 ms | **484 ms** | met, and slower than before |
| The same in the bursts of 200,000 a second (run E: one driver's rows) | | 178 ms | 786 and 871 ms | |
| An authority's cores in use, on average and in the burst | | | 2.4 to 2.9, and 3.7 to 4.5 | |
| An authority's peak memory | | 5.7 GB, without its workers | 3.6 GB | |

Carrying costs time that run E does not show: [the rehearsal below](#a-million-a-second) took 2.9 s for 30 million behind 0.9 million carried, with hosts lost.

### With workers

These runs are from before rows were made leaner and netting kept sums.

| what | target | measured | run | |
| --- | --- | --- | --- | --- |
| Worst finality, three cycles of 30 million and 3.0 million legs | 10 s | **4.5 s** (4.0, 4.5, 3.9) | A | met |
| Acknowledgement p99, over 90 million | 500 ms | **168 ms** | A | met |
| The same while a cycle settles (the 6 s after the first and second cut-offs) | 500 ms | 405 and 216 ms | A | met |
| Peak memory of a council process, and of a replica | 8 GB each | **5.7 GB, 1.1 GB** | A | met |
| With 30 ms between sites: finality, and acknowledgement p99 | | 3.9 s, 330 ms | B | |
| An authority, another's worker and a replica lost 2 s before a cut-off, still with 30 ms | nothing lost, no window missed, 20 s | **5.7 s** in one attempt, nothing lost; the longest acknowledgement took 1.7 s | B | met |
| Throughput with 8 workers over that with 1 | 6 | **6.9** | D | met |
| Intake with 100 million retained, against an empty cluster's | within 20% | **253,000 against 246,000 a second** | C | met |
| Retries of the oldest 100,000, after 100 million more | recognised | all, with the same outcomes | C | met |
| Restart with 110 million retained, idle, and with no page cache | 30 s | council process 0.9 s, worker **2.8 s**, replica 1.5 s | C | met |
| Restart under load, after 46 s away, with 60 million retained | 30 s | 6.7 s, **12.4 s**, 0.9 s | B | met |

| run | each authority | TitleNet, ReserveLedger | drivers | hosts | code |
| --- | --- | --- | --- | --- | --- |
| A | council process on 8 cores, 2 workers on 8 each, 4 shards | 4 and 1 cores a replica | 3 of 8 cores | 32 | dc8a873 with 25fe448 and 1111177 |
| B | the same | the same | 2 of 8 | 31 | the same |
| C | council process on 8 cores, 4 workers on 4 each, 4 shards | the same | 3 of 8 | 46 | f92f2ce; the empty cluster 6161a56 |
| D | council process on half of 4 cores, 1 to 8 workers on 1 each | all on two hosts of 4 | 2 of 8 | up to 64 | 9a3fc9e |

They were virtual AMD EPYC machines with 4 GB for each core, on shared hardware, joined by tunnels that use the same cores. Their speed varies,
by up to two to one: an obligation cost an authority's workers 40 µs in run C and 26 µs in run A. Their disks sync in under a millisecond.

- **Runs A and C carry what is short for one more cycle, and B and D for none.** The default is three, which would add 1.8 million to a cycle's 31.
- **Run C came first, and missed the target for acknowledgements**, with a p99 of 1,455 ms over its three cycles. The cause was mended before A.
  Its cycles had 1.9 million legs, and it is from before the index was divided by day. Its rates are for 9 million rows offered faster than the cluster could take them.
- In run B the lost hosts' processes were killed without closing their connections, and kept their disks. Both ledgers and the drivers
  were one site, 30 ms from each authority.

### Scaling

![Throughput with 1, 2, 4 and 8 workers](scaling.svg)

| workers and shards at each authority | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| obligations a second, in the best 20 s | 21,500 | 42,400 | 81,000 | 148,400 |
| times that of one | 1 | 2.0 | 3.8 | 6.9 |

The rate offered rose over 40 s from 12,000 to 30,000 a second for each worker, so every run ended overloaded, with waits of many seconds.
These are limits and not working rates. A skewed market loads the shards evenly, because a hash of the whole identity picks the shard.

### From the cut to the signed lock

Runs A to D were made before netting kept sums as obligations arrive. `BenchmarkCutToLock` times the council alone, from the block with the cut until both
ledgers' instructions are signed. That includes the last 128,000 obligations, the legs, the roots of the outcomes and the encoding. Its books have 6,000 members,
100,000 securities and 32 shards, and are streamed in. Memory is the peak of the whole process.

```sh
taskset -c 0-7 go test ./internal/core/council -run '^$' -bench 'CutToLock/^300M/short' -benchtime 1x
```

The figures are for 8 cores of an AMD EPYC. "Before" gives the whole book to the search after the cut, as netting did until then. "First" is the first version with a tally, and "now" is commit 7ba4c4c.
The first row's are means of three runs. The rest are single runs, and "now" shared a host of 32 cores with up to three others. "Outcomes" is the work
on causes and pages, and then the commit itself, with its records in memory.

| book | target | before | first | now | outcomes | value settled, before and now | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30 million, 3% short as `korvane generate` makes them | 0.7 s | 4.9 s, 3.9 GB | 0.88 s | **0.52 s**, 2.1 GB | 0.14 + 0.02 s | 97.38%, 97.38% | met |
| the same, behind one cycle's carried obligations | | | | 1.5 s, 2.2 GB | 0.20 + 0.06 s | | |
| 300 million, the same, with 14 million legs | 5 s, 14 GB | not tried | 6.7 s | **4.2 s, 13.2 GB** | 1.1 + 0.3 s | 97.38% | met |
| the same, behind 9 million carried | | | | 6.9 s, 15.4 GB | 2.0 + 0.8 s | | |
| 300 million, no funds at all | 60 s, 24 GB | | 73 s | **56 s, 20.0 GB** | not run | 0% | met |
| 300 million, cash at 10% of need | the same | | 53 s | **60.4 s**, 14.0 GB | 0.9 + 0.3 s | 91.2% | **missed** in time |
| 300 million, 3% failing in busy accounts | the same | | 16 s, 12.2 GB | not run again | | 92.3% | met at first |
| 300 million, everybody at 90% of need | the same | | 33 s, 13.4 GB | not run again | | 91.6% | met at first |
| 300 million, all hostile: `eight-cents`, `absurd-seesaw` | the same | | 54 s, 19.7 GB; 49 s, 22.7 GB | not run again | | | met at first |
| 30 million, 3% failing in busy accounts | | 11.3 s, 3.8 GB | 6.6 s | 6.0 s, 2.2 GB | 0.3 s | 96.84%, 96.64% | |
| 30 million, everybody at 90% of need | | 47 s, 4.3 GB | 11.6 s, for 85.3% | 8.8 s, 2.9 GB | 0.4 s | 91.9%, 90.6% | |
| 30 million, cash at 10% of need | | 25 s, 3.9 GB | 19 s, for 89.0% | 14.6 s, 3.5 GB | 0.2 s | 93.8%, 90.5% | |
| 3 million, all hostile: `eight-cents`, `seesaw`, `absurd-seesaw`, `junk` | | | 11, 4.8, 20, 23 s on a busy Xeon | 5.7, 3.7, 7.4, 7.0 s | 0.2 s | | |

The time limit on a contested book **costs 1 to 3 points of value** at 30 million, where the search gets only the most valuable obligations. A book with over 100 million opened is not searched at all, which
cost 5 to 7 points when we did that at 30 million. The other three hostile patterns were not measured at 300 million, and neither was a book that is hostile and also has 15 million accounts,
which would pass 24 GB if all its amounts were huge. Working out the outcomes takes about 100 bytes for each excluded obligation, so **a cycle of 300 million of which most is excluded would pass 24 GB after the lock**.

An obligation costs 24 bytes, or 40 if an amount is huge, and 0.08 to 0.13 µs on 8 cores as it arrives. So after a restart, tallying 30 million again takes about 3 s,
beside reading them. One that is excluded costs about 40 bytes more. By the sizes of the tables, **each further account** costs about 140 bytes, with its funds and its
leg. It costs about 0.1 µs between the cut and the lock: a funded book with 3.1 million legs took 0.36 s on four busy cores.

A cycle of 40,000 obligations still goes whole to the search, and takes 7 ms here. Only the first book of each size has been repeated on separate hosts.

### First reads

The target is that a member's first outcomes and statement start to arrive within 5 s of finality. Before, the first page waited 17 s for an index, and the command failed.
These figures are from four cores of a host whose load average was 40 to 120. `BenchmarkFirstReads` reads one of a Market cycle's four shards from disk, on one core:
7.5 million obligations that both parties signed, among 6,000 members, with 3% carried. It leaves out the API.

| | the whole feed | exceptions only |
| --- | --- | --- |
| the first page, with no index | **0.23 s** | 0.13 s |
| then the first pages of all 6,000 members | 0.18 s | 0.03 s |
| indexing all the rest | 7.0 s | 3.6 s |
| the largest member's pages | 0.8 s, for 1.9 million outcomes | 0.04 s, for 58,000 |
| all members' pages | 10.6 s | 0.8 s |
| scratch disk for each obligation | 56 bytes (before: 61) | 2.5 bytes |

`bench/market reads` has members ask all at once, through the SDK. Here **all 15 nodes and all the members shared those four cores**. The cycle had 2.9 million obligations from venues
in four shards (seed 4902), and its record passed `korvane check`. The largest member had 1.2 million. No node had an index when a run began. The first four
runs were made later, on restarted nodes. "Accounts" is all that a statement needs from both ledgers.

| members at once | first outcome, s: median, worst | all outcomes, s: median, worst | accounts, s: worst | |
| --- | --- | --- | --- | --- |
| the largest alone | 0.3 | 15.7 | 0.2 | met |
| 100 | 1.4, 1.5 | 7.4, 13.7 | 0.9 | met |
| 100, exceptions only | 0.7, 3.4 | 3.4, 3.6 | 0.6 | met |
| 1,000 | 9.5, 19.8 | 18.4, 31.8 | 21.4 | **missed** |
| 1,000 on one SDK client, straight after finality | 5.9, 20.1 | 28.6, 49.2 | 23.0 | **missed** |

With 1,000 members the four cores were full, and each authority used 10 s of processor time for the whole cycle. No request failed. The largest member's whole statement, of 180 MB, took 8.5 s and
155 MB of memory once the nodes had their indexes. All 6,000 members on one SDK client, reading a cycle of 774,000 (seed 4903), had their first outcomes after 24 s at the
median and 58 s at worst, while the nodes were a tenth busy.

These are from separate hosts: [run E](#on-15-hosts) and [run G](#a-million-a-second). The members asked within half a second of finality, from one host, and no node had an index.

| cycle | members at once | first outcome, s: median, worst | all outcomes, s: median | accounts, s: worst | |
| --- | --- | --- | --- | --- | --- |
| 30 million, while the next cycle's rows came in | 100 | 0.4, 3.7 | 14 | 0.4 | met |
| 30 million, while the drivers read every status | 1,000, exceptions only | 3.6, 5.7 | 10 | 6.0 | **missed** at worst |
| 300 million, while the drivers read every status, and with hosts lost | 100, exceptions only | 0.7, 6.5 | 24 | 0.9 | **missed** at worst |

The largest member had its first outcomes within 1 s each time. It had read 3.4 million when the first run stopped at 20 s, and 2.2 million when the third stopped at 40 s. During the first run the p99 of one driver's
acknowledgements was 626 ms, against 257 ms afterwards. In the second, `korvane statement` took 10 s to write a whole statement of 46,000 outcomes.

### The audit

Two records that passed `korvane check` were exported and audited in the two steps of [AUDIT.md](../../docs/AUDIT.md#dividing-it-among-hosts), on the same four busy cores. Each had 6,000 members, 100,000 securities and
four shards. The processor times include the genesis, the opening balances and 24,000 mandates, so larger histories should cost a little less.

| for each obligation | signed by both (774,000; seed 4903) | from venues (2.9 million; seed 4902) |
| --- | --- | --- |
| the export | 147 bytes | 25 bytes |
| the shards' audits, which divide | **27 µs** | **13 µs** (10 with seed 4901, at a lower load) |
| their peak memory, for each shard under way | 120 MB | 200 MB |
| their reports | 10 bytes | 10 bytes |
| the last step, with the quick effort of netting | 5 µs | 3.8 µs |

With the deep effort, the last step took 8 µs for each of 3 million, most of it netting.

One shard of each of runs E and G was exported and audited on a host of 8 cores. Each had ten minutes of trading. The last step has not been run at these sizes.
[CAPACITY.md](../../docs/operators/CAPACITY.md#reads-and-the-audit) works out the cores.

| one shard | obligations | export | audit | for each obligation | peak memory | report |
| --- | --- | --- | --- | --- | --- | --- |
| of run E's 4, signed by both | 15 million | 12 s, 2.2 GB | 120 s | **25 µs** | 0.4 GB | 143 MB |
| of run G's 20, nine tenths from venues | 30 million | 6 s, 1.1 GB | 261 s | **14 µs** | 0.6 GB | 289 MB |

## A million a second

This is ten times the Market tier, with nine tenths of the rows from four venues: two cycles of 300 million, 3% short, and two million a second in the last 30 s of each. Run G
was the only run at that size, and its record of 600 million rows passed `korvane check`. Run F was the rehearsal, with a tenth of the rows in cycles of 75 s, so that each worker had the same
load. In the second cycle of each run, all the hosts of one authority and one worker of another were cut off for good. That left a part of the shards with exactly five authorities.

| what | target | run F: 400,000 a second | run G: 1,000,000 a second | |
| --- | --- | --- | --- | --- |
| Hosts, with the drivers | 64 | 31 | **61** | met |
| Acknowledged and then settled or rejected | all | 60 million | **600 million** | met |
| Finality of the first cycle | 10 s | 1.7 s | **10.14 s**, with 12.7 million legs | **missed** |
| Finality of the second, after the losses | 30 s | 2.9 s, behind 0.9 million carried | **8.15 s** | met |
| Acknowledgement p99, over the whole run | 1 s | 628 ms | **1,145 ms** (p50 217 ms) | **missed** |
| The same until the losses, and after them, by driver | | | 678 to 747 ms; 1,301 to 1,580 ms | |
| Peak memory of a council process | 20 GB | 3.3 GB | **13.8 GB** | met |
| Peak memory of a worker, and of a TitleNet replica | | 1.0 GB, 1.1 GB | 1.5 GB, 3.6 GB | |
| Settled in the first cycle, by count and by value | | 97.00%, 97.03% | 97.00%, 97.34% | |

| run | each authority | ledgers | drivers | carried for | seed |
| --- | --- | --- | --- | --- | --- |
| F | a council process and 2 workers, on 8 cores each; 8 shards | 4 hosts of 8 cores, each with a replica of both | 6 of 8 cores | one cycle | 4802 |
| G | a council process and 5 workers, on 8 cores each; 20 shards | the same | 15 of 6 or 8 cores | none | 4803 |

Both ran commit 8dc5230 on the Market tier's kind of host, with no distance between them. Every cycle took one attempt. As in run E, an empty cycle came between funding the accounts and time 0, so
the council already knew the opening balances. In run G that cycle took 1.7 s. Mandates had no limits, though the council still counted every row against them.

An authority's workers spent 9 µs and 56 bytes of disk on each obligation. A worker used 1.8 cores on average, and 2.8 to 4.7 in the bursts. A council process used 1.1, and 1.4 in the bursts.

| acknowledgements in run G, for two of the drivers | p50, ms | p99, ms | worst, ms |
| --- | --- | --- | --- |
| the first 270 s | 200 | 580 | 1,126 |
| the first burst | 260 | 1,063 and 1,141 | 1,520 |
| while the first cycle settled | 260 | 540 | 635 |
| the 6 s in which the hosts were lost | 220 | 1,505 | 1,568 |
| from then until the second burst | 220 | 750 | 1,392 |
| the second burst | 445 | 1,532 and 1,632 | 2,754 |

The tools had a target of 16 GB on each host, and met it. Each driver had 40 million rows.

| step | time | peak memory |
| --- | --- | --- |
| Generating a share | 60 to 71 s | 5.0 GB |
| Replaying it: funding the accounts took 105 s, and reading every row's status from three authorities 315 s | | 9.2 GB |
| Judging its rows | 25 to 34 s | 12.5 GB |
| Joining the 15 summaries, of 3.7 GB together | 132 s | 8.5 GB |

### The next bottleneck

**Finality waits for netting in the council process**, which does not grow with workers. A lock needs five signatures, so it waits for the fifth quickest of them.
Six hosts of the same kind took from 5.6 to 12.4 s over the same first cycle. These times are by the authorities' own clocks.

| step of run G, in s after the cut-off | first cycle | second cycle |
| --- | --- | --- |
| the council orders the cut | 0.01 | 0.01 |
| the quickest authority has netted | 5.6 | 4.3 |
| the fifth quickest has, of the six whose hosts survived the run | 8.4 | 6.3 |
| TitleNet has locked 12.7 million legs, and answered | 9.15 | 7.3 |
| the council has worked out the outcomes, and decided | 9.9 to 10.1 | 7.8 to 8.0 |
| TitleNet has applied the certificate | 10.2 | 8.2 |

Netting used about 4 of the 8 cores, since parts of it run on one. Carrying would add [about 3 s more](#from-the-cut-to-the-signed-lock), so with the default three cycles of
carrying the target of 10 s would be missed by more. That was not run.

**Acknowledgements miss in the bursts**, and most of all once a shard needs each of its five remaining authorities, and so waits for the slowest. The workers had a third of their
cores free even then, and the drivers were late by under 9 ms at p99. We have not found what the rest of the wait is.
