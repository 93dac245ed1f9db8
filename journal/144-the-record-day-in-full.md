# 144. The close of a record day, in full

**The hosts' clocks had drifted apart in these runs,** which added up to 0.2 s to finality. [153](153-the-record-day-again.md) has a run with the clocks in step.

## The question

Do 15 hosts of 8 cores, 30 ms apart, make six cycles of 30 million final within 0.5 s, and acknowledge 99 in 100 rows of a rush within 0.5 s? And within 1.5 s when three nodes die in the last rush, while a fourth stutters?
If not, which step takes the time, now that mends, knots, columns, fragments and patience under load have replaced what [109](109-where-the-time-goes.md) measured?

One machine cannot say. Seven authorities each check a million rows a second, which needs about 30 cores before netting, the ledgers and the drivers have any.
The smallest cluster that answers is the target's own: 15 hosts and four drivers.

## How we ran it

    korvane generate --workload workload --shape close --members 6000 --securities 100000 --skew 1.28 \
        --obligations 30000000 --cycles 6 --cycle-ms 300000 --seed SEED --shares 4 --share N
    korvane init --hosts hosts.txt --dir cluster --workload workload/share-0 --shards 8
    KORVANE_LOG=debug bench/host.sh serve HOST          # with bench/phases.py sample beside each node
    bench/host.sh drive N --first DRIVER:7100 --venues 0.9 --mandate-limit 1000000000000000000

The hosts were virtual AMD EPYCs with IFMA, whose traffic went through tunnels on their own cores. Every round trip was 30 ms, except within a ledger.
The mandates' limits are judged for every row, and no row reaches them. Nodes logged at the debug level, and two authorities were profiled. **Every run was made once.**

A rehearsal at a tenth had six cycles of 3 million in 30 s each, on one busy host. Its record passed. Its new issue took 1.7 s, and the other five 394 to 412 ms.

## Four short runs

Each had three cycles of 30 million in 120 s: the new issue, and two rushes. The disk that can lose power holds only that much.

| | A: 97314eb7 | B: 146022de | C: c8b1fa70 | D: 2a7bdab1 |
| --- | --- | --- | --- | --- |
| what it adds | | a repair that costs by its late rows; checkpoints that wait | fixed steps in netting; a floor under the window | no untying of what is carried; memory reserved for the rush; spare threads |
| seed | 14401 | 14402 | 14402 | 14403 |
| finality with the new issue, s | 5.7 | 8.2 | 0.53 | 0.5 to 0.6 |
| after the first rush | 2.3 | 6.6 | 5.5 | 1.4 |
| after the second | 7.0, with faults | 6.6 | 2.5 | 1.7 |
| acknowledgement p99 in those rushes, s | 7.0, 9.5 | not tallied | 4.0, 2.8 | not tallied |
| the record | kept all seven promises | **unchecked** | kept all seven | **unchecked** |

Runs B and D were stopped after their third cycle, so their times are from the authorities' logs. A driver hears of finality 50 to 200 ms later.

**In run A the power was cut.** Six seconds before the last rush's cut-off, an authority and a replica of each ledger were cut off and lost power. Another authority was stopped for 180 ms in every 200, for 30 s.
The proposer changes with every block, so that authority was the next proposer within a second. Started 38 s later, it had caught up after 36 s, and the replicas after 1.8 and 0.3 s.

- **A:** the new issue's one mend took 25 to 45 s, on under one core, and the cut waited for it. With faults, the repair at the cut took 6 s, and began by copying slices of millions.
  The window of intake fell from 59,000 rows to 11,000 during the rush, while a quarter of the cores were idle.
- **B** was worse. Untying a knot took 2 to 4 s on one core, in each mend and at the cut. We guessed that rows which missed the cut had made it. It was the new issue's carried failures, untied again whenever a trade touched that bond.
- **C:** mends of 3 to 4 million rows took 2.3 to 3.9 s, a third of that in copying arrays to fresh pages, and the tally was seconds behind at the cut.
- **D:** about 9.5 of a rush's ten million made the cut. The two slowest hosts were 2 to 4 s behind in their tallies, so finality waited for the slowest of the other five.

## The full run

This was e4891872, with seed 14404: six cycles of 30 million in five minutes each. The disk that can lose power is too small for it, so the three nodes were cut off and killed, 6 s before the last rush's cut-off. The other authority stuttered as in run A.
They were started 38 s later. The authority had caught up after 23 s, and the replicas after 1.9 and 0.5 s. The two authorities that we looked at peaked at 7.9 and 8.3 GB of memory, and had 12 GB on disk.

`korvane check --join --outside-faults` found all seven promises kept, over 180 million obligations, each cycle in one attempt. The history was not audited. **Only the return of the lost nodes met its target.**

| cycle | legs, millions | finality, ms | target | settled in it | acknowledgement p50 and p99, ms | the same in its last 10 s | target for that p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| plain | 2.95 | 603 | 500 | 97.0% | 290, 759 | 309, 452 | |
| plain | 2.98 | 688 | 500 | 97.0% | 289, 601 | 278, 380 | |
| a new issue | 1.97 | 677 | 500 | 95.2% | 282, 446 | 281, 423 | |
| first rush | 3.02 | 991 | 500 | 96.9% | 281, 389 | 401, 853 | 500 |
| second rush | 3.02 | 1,273 | 500 | 96.8% | 280, 362 | 960, 2,782 | 500 |
| third rush, with faults | 2.91 | 1,546 | 1,500 | 91.1% | 278, 382 | 2,121, 7,260 | 1,500 |

The four cycles that followed had only what was carried or had missed the cut, and took 532 to 697 ms. In run A such cycles took 350 to 533, and in run C 407 to 498. We do not know whether the hosts or the code had slowed.

The next times are from the nodes' logs, in ms after the cut-off, when half of the hosts had finished each step.

| | first rush | second | third, with faults |
| --- | --- | --- | --- |
| the cut is ordered | 109 | 171 | 263 |
| the book is tallied | 188 | 308 | 275 |
| it is netted | 420 | 627 | 534 |
| TitleNet has five signatures | 524 | 788 | 680 |
| it has locked | 629 | 885 | 760 |
| the council has ordered the receipt | 741 | 1,077 | 1,369 |
| TitleNet has applied the certificate | 819 | 1,112 | 1,377 |
| after finality: the council takes its next entry | 4,423 | 4,491 | 5,049 |

## The next bottleneck

1. **The slower hosts fall behind in a rush.** Mends of two million rows take 0.4 to 1.3 s, and the tally stops meanwhile. One host was 0.9 s behind at the first rush's cut, and another 6 s at the second's. Finality is the fifth quickest authority's, so with two faulty it is the slowest of the rest.
2. **The repair at the cut takes 0.1 s in a plain cycle, and 0.2 to 0.3 s after a rush.** The limit for all of finality is about 235 ms ([109](109-where-the-time-goes.md)), of which 165 are distance.
3. **With two authorities faulty, ordering the receipt took 0.6 s,** where it takes 0.1 to 0.2. We did not look into it; a round whose proposer is silent would explain it.
4. **The conclusion holds the council for 3.4 to 3.7 s after a rush.** It took 1.1 to 1.5 s in runs A and B. The checkpoints that waited are saved at the same time, which may be why.
5. **Intake has little to spare.** In a rush the node had 58% of its host's cores and the tunnels 12%.

## Fresh memory, and huge pages

On these hosts a page of 4 KB cost 17 µs when it was first touched, 2 µs after the program had freed it and touched it again, and 0.17 µs as part of a huge page. Linux gave huge pages only on request, and Go does not ask.
So 6fe56039 asked for them, and in run B four authorities had them and three did not. Half of their heaps were then huge pages.

**We expected a tenth, and saw nothing.** Beside its own time in run A, an authority with them used 0.87 to 1.01 times the processor, and one without 0.93 to 0.99. The slowest to net was one that had them. They were removed in c8b1fa70.
The cure is not to touch fresh memory in a rush.

## Checkpoints wait out the rush

A shard takes a checkpoint for every 8 MB of records, which in a rush is every second, and it waited for each save before it sealed the next. Saves were 13.5% of an authority's time in run A's rush.
Now up to 96 MB of a state machine's checkpoints wait, from a tenth of a cycle before the cut-off (12 s at most) until 2 s after it. Which checkpoints are taken is unchanged, so peers still agree on them.
In run C saves took none of the rush, and the looks in sealed volumes rose from 1.0% to 2.5%. The other costs are that memory and up to 14 s more of the log to run again after a crash. If a cycle is not final within 2 s, the saves compete with it, as they did in run B.

## On one quiet host

`bench/peak.sh` ran alternately on 8de6182f and 4e75f373, on 32 cores without IFMA. **It ran out of time before the third pair,** so these are no gain to quote. Every record passed.

| | 8de6182f | 4e75f373 |
| --- | --- | --- |
| 40,000: median finality, ms | 43, 45 | 42, 41 |
| a million with an auction: worst finality, ms | 517 | 660 |
| 900,000 venues' rows a second, offered: thousands saved | 727, 742 | 824, 895 |
| their acknowledgement p99, s | 10.0, 10.4 | 4.7, 1.9 |
| their worst finality, s | 1.8, 1.2 | 4.9, 0.9 |
| an authority's µs for each | 4.4, 4.0 | 3.9, 3.5 |

The host lost the most time to its neighbours in the first run of 4e75f373, and in the second of 8de6182f.

## CI runs that failed

- **At 8d8ad414,** beside much other work, at a load near 500. It was stopped after 32 minutes. Real faults: four planted bugs that no longer fitted the code, a panic of the checker on two simulated seeds,
  and [a wrong answer of the gateway](bugs/unsealed-word-loses-its-place.md). All are mended. Six other tests stalled or ran late.
- **At c92cd12d,** with two other jobs on the host for part of it. Seven tests of old days had a model of sides that predated forward sides. Two tests raced a limit ([the changes](runs/13-changed-tests.md)).
  Three tests of the console and the status fell behind their cycles of 500 ms, since an empty cycle took 0.9 s on the crowded host. Their limits are unchanged. Two of them now run before the crowd, and a host of 32 cores now runs seven clusters at once, not eight.
  The race detector found a test of the gateway replacing a field that a new task read, and one planted bug had another first finding.
  The timed long suites took 29 minutes, so **CI is well over its 35**.
