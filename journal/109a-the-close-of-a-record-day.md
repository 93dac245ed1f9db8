# 109a. The close of a record day, on 15 hosts, with unreleased code

This was entry 88 of commit 0579c5ac, which was never released. Its shape `close` and its tallies are now [in use](109-where-the-time-goes.md).

## The question

Can 15 hosts of 8 cores, 30 ms apart and without workers, take ten million obligations in the 10 s before a cut-off, acknowledge 99 in 100 within 0.5 s,
and make a cycle of 30 million final within 0.5 s? And within 1.5 s if three nodes lose power in that rush, while a fourth stutters?

One machine cannot say. Each of seven authorities checks every row, so the rush needs about 56 cores before the drivers and ledgers have any, and
the authorities alone write about 77 GB. The largest run of version 2 on 32 cores had [three million a cycle](runs/timings-with-drafts.md).
Drafts, staged legs and packed rows have never run at 30 million on real processes, or on separate hosts.
The smallest cluster that answers is the 15 hosts, and four drivers: one for each venue, with 45 million rows in its memory.

**The answer is no.** Only the return of the lost nodes met its target. **The full workload, of six five-minute cycles, was never played:** the round ran out first.

| three cycles of 30 million, in 120 s each | target | run B | run C, the second design | |
| --- | --- | --- | --- | --- |
| finality with the new issue | 0.5 s | 24.1 | 5.6 | missed |
| finality after a rush | 0.5 s | 2.3 | 2.4 | missed |
| acknowledgement p99 in it | 0.5 s | 8.9 | 7.3 | missed |
| finality after the rush with faults | 1.5 s | 1.8 | 4.1 | missed |
| acknowledgement p99 in it | 1.5 s | 17.9 | 11.6 | missed |
| the lost nodes are ready again | 60 s | 19 | 20 | met |

Run B's 1.8 s flatters it: two thirds of that rush missed the cut.

## How we ran it

    korvane generate --workload workload --shape close --members 6000 --securities 100000 --skew 1.28 \
        --obligations 30000000 --cycles 3 --cycle-ms 120000 --seed 8803 --shares 4 --share N    # the target has 6 and 300000
    korvane init --hosts hosts.txt --dir cluster --workload workload/share-0 --shards 8 --begin-in=-20s
    bench/host.sh serve HOST
    bench/host.sh drive N --first DRIVER:7100 --venues 0.9
    go run ./bench/market tally workload/share-N record/share-N > N.json
    go run ./bench/market cycles ?.json

Cycle 1 has the new issue, at the size of the shape `issue`: half its rows resell one bond. Cycles 2 and 3 have the full rush. With cycles of 120 s, the other rows come over 2.5 times as fast as in the target.
The hosts were virtual AMD EPYCs with IFMA, which differ by up to two to one, and whose traffic goes through tunnels on their own cores. Each authority is a site, the ledgers share one, and the drivers have another.
Finality is as a driver hears it. Nodes logged at the debug level, and were profiled around the first two cut-offs. **Every run was made once.**

The rehearsal on four cores had only a hundredth of a cycle's rows: two cycles of 300,000, in 20 s each. Its record passed, and its new issue took 2.6 s.

## Run A, whose record was lost

This was 0856bba0 with the new shape, seed 8802, and no faults. The hosts were left unattended for half an hour, and were taken back with the record **unchecked**. We have the logs of two cycles.

- **The new issue took 51 s** and two attempts. Its first draft began 9.6 s before the cut-off, and took 28 to 38 s.
- **The first rush took 2.8 s.** By the cycle's counts it was saved at about 720,000 a second, while the authorities' cores were 10 to 40% idle. Calls were waiting for their turns in the window of intake.

| the rush, at one authority and one replica | s after the cut-off |
| --- | --- |
| the last draft begins | -5.07 |
| the cut is ordered, and tallied | 0.07, 0.11 |
| this authority has netted | 1.36 |
| five have, and TitleNet has their signatures | 2.06 |
| it has fetched 2.5 MB of legs, and locked | 2.32, 2.42 |
| the council has ordered the receipt | 2.73 |
| TitleNet has applied the certificate | 2.78 |

That left two questions. What are the checked figures, with the power cut? And do an earlier draft and a wider window mend the misses? Two networks of 19 hosts answered them side by side, with one workload.

## Run B: the code as it is

This is c5468b63. Six seconds before the third cut-off, an authority and a replica of each ledger were cut off and lost power. They were started 27 s later.
That authority was chosen beforehand, and not looked up as the next proposer. Another was stopped for 180 ms in every 200, from 10 s before the cut-off until 20 s after it.

| cycle | attempts | legs | finality, ms | rows sent | settled in it | acknowledgement p50, p99 and worst, ms: before the rush | in it |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 1924327 | 24109 | 30000000 | 94.97% | 266, 2259, 3048 | 262, 675, 753 |
| 2 | 1 | 2810912 | 2300 | 30000000 | 87.80% | 261, 978, 2046 | 4276, 8935, 9375 |
| 3 | 1 | 2752441 | 1759 | 30000000 | 74.65% | 261, 4017, 6090 | 14041, 17895, 18167 |
| 4 | 1 | 1138853 | 446 | | | | |
| 5 | 1 | 59802 | 270 | | | | |
| 6 | 1 | 32895 | 250 | | | | |
| 7 | 1 | 0 | 553 | | | | |

`korvane check --join --outside-faults` found 7 of the 7 promises kept: 90000000 acknowledged: 86997023 settled, 3002977 rejected (0 of 90000000 rows refused).
The authority was ready 19.1 s after its start, and the replicas after 1.6 and 0.5 s.

## Run C: the second design

It differs from run B in two settings, which are not in the product. In `timetable.go`, `usualLead, usualPart` are `75 * time.Second, 4`, so the first draft began 30 s ahead.
In `fairqueue.go`, each `q.target()` is doubled, so the window shrinks only when calls take twice as long.

| cycle | attempts | legs | finality, ms | rows sent | settled in it | acknowledgement p50, p99 and worst, ms: before the rush | in it |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 1926831 | 5552 | 30000000 | 95.08% | 254, 1049, 1337 | 353, 1081, 1180 |
| 2 | 1 | 2853313 | 2365 | 30000000 | 90.18% | 232, 559, 834 | 2780, 7268, 7836 |
| 3 | 1 | 2962296 | 4093 | 30000000 | 88.27% | 235, 2175, 3576 | 5678, 11609, 12651 |
| 4 | 1 | 643217 | 321 | | | | |
| 5 | 1 | 59802 | 418 | | | | |
| 6 | 1 | 32895 | 254 | | | | |
| 7 | 1 | 0 | 428 | | | | |

`korvane check --join --outside-faults` found 7 of the 7 promises kept: 90000000 acknowledged: 86997845 settled, 3002155 rejected (0 of 90000000 rows refused).
The authority was ready after 20.4 s, and the replicas after 1.9 and 0.8 s.

The two can be told apart. The lead mattered only in cycle 1, since its slow draft moved the next first drafts to 60 s in both runs. It hides most of the issue's draft, which still took 26 s against 32.
With the wider window more of each rush made its cut. Finality was no better, and with faults it was worse, probably because there was more to repair. The hosts were different ones, so small differences mean nothing.
Neither setting reaches a target, and they were measured after the code was frozen.

## The next bottleneck

1. **A new issue has the book searched by prices,** which takes half a minute. In a profile of 5 s from run A, that search used under one core of eight. The timetable goes by earlier cycles, so it cannot foresee the first such book.
2. **Drafts cannot keep up with a rush.** A repair shares the cores with intake, and the next waits for the fifth quickest authority, the stage and a balance check. So the last began 4 to 5 s before the cut-off, and the cut was left with millions of rows.
   In run A, that repair was 2 s of the 2.8. The other 0.8 s would miss the target too.
3. **Intake has no room for a million a second.** An authority's process spent about 5.7 µs on each row of run A's rush, which would be 5.7 of its 8 cores before the tunnels. Hashing was 17% of that, checkpoints 12%, the search for twins 8% and signatures 8%.

The first cycle after the accounts are opened also takes 1.3 to 1.5 s, though it is empty, while the council learns the balances. It comes before time 0, and is in no table.

A driver counts a row as answered only when all the rows of its call are, and spaces its calls out while many are unanswered. So the waits under overload are partly its own. We did not measure how much.
