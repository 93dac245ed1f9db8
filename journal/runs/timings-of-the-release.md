# Timings of the release

Each series ran on a fresh virtual machine with 32 cores of an AMD EPYC, 128 GiB and one disk, which ran nothing else. All 15 processes and the driver share it.
Each machine first wrote to 60 or 70 GiB of its memory. There were no warm-up runs, and every run is listed. "Stolen" is the share of the processors' time that the host withheld, from /proc/stat.

## Against 49ec826

Commit 1cc148dd and 49ec826 in turn, without IFMA. Each pair had a fresh seed and one workload, from 49ec826's generator. All 12 records pass.
49ec826 has no `--default-limits`, and ran without.

    korvane generate --workload w --cycles 20 --cycle-ms 1500 --seed 96101   # to 96103; for 30 ms, 8 cycles and 96111 to 96113
    korvane replay --workload w --record r --default-limits --rtt 0ms        # or 30ms
    korvane check --workload w --record r

| | old | new | old, 30 ms | new, 30 ms |
| --- | --- | --- | --- | --- |
| median finality, ms | 47.7, 51.7, 49.2 | 48.1, 46.9, 43.8 | 219, 211, 212 | 213, 204, 206 |
| worst finality, ms | 54.1, 61.7, 56.1 | 57.3, 52.2, 46.8 | 238, 223, 222 | 219, 212, 214 |
| acknowledgement p50, ms | 83, 86, 84 | 35, 34, 34 | 207, 203, 202 | 157, 152, 152 |
| acknowledgement p99, ms | 166, 176, 165 | 89, 84, 79 | 331, 321, 316 | 264, 243, 260 |
| busiest authority, µs an obligation | 38.6, 41.4, 39.1 | 37.3, 36.3, 35.4 | 41.7, 40.6, 39.7 | 34.2, 30.9, 32.1 |
| largest authority, MB | 334, 333, 336 | 352, 345, 348 | 281, 286, 282 | 291, 287, 290 |
| value settled in its first cycle, % | 96.34, 97.20, 97.06 | the same | 97.07, 97.52, 97.25 | the same |
| stolen, % | 0.2, 0.2, 0.0 | 0.7, 0.1, 0.1 | 1.1, 0.1, 0.1 | 0.7, 0.0, 0.0 |

**Acknowledgements take half the time at no distance. Finality at this size has hardly moved:** its gain is less than the old release's range, and the first new run was slower. Memory is up to 5% higher.
The targets for acknowledgement p99, 70 and 220 ms, are **missed**, and so is 200 ms for the worst finality at 30 ms. These cycles last 1.5 s, where [the earlier series](timings-with-drafts.md#distance) had 2 s.

## Against b46afb6

Commit 9ed62562 and b46afb6 in turn, without IFMA, with the same commands at no distance. The new commit generated seeds 96201 to 96203, and checked all six records, which pass. b46afb6 has no `--default-limits` either.

| | b46afb6 | new |
| --- | --- | --- |
| median finality, ms | 112.8, 116.3, 109.8 | 44.5, 46.1, 66.1 |
| worst finality, ms | 160.7, 153.8, 146.2 | 51.1, 55.5, 147.7 |
| acknowledgement p50, ms | 28, 29, 28 | 32, 33, 54 |
| acknowledgement p99, ms | 55, 58, 53 | 79, 81, 159 |
| attempts a cycle | 2 | 1 |
| busiest authority, µs an obligation | 73.2, 74.4, 73.4 | 34.1, 35.5, 41.6 |
| largest authority, MB | 369, 325, 392 | 349, 354, 361 |
| value settled in its first cycle, % | 97.36, 96.95, 97.50 | the same |
| stolen, % | 0.2, 0.7, 0.8 | 0.0, 0.0, **10.5** |

By the medians, finality takes 0.41 of the time, and an obligation 0.48 of the processor. **Acknowledgements are slower than b46afb6's,** by half at p99. The third new run, on a starved host, had no gain in its worst cycle.

## A whole day

The workload is the PostgreSQL peer's own, which is not in this repository: 288 cycles of 40,000 at an even pace, with four members short, seed 96301, and cycles of 1 s.
`korvane replay --workload DAY --record r --default-limits` played it, without IFMA.

| in the order of running | stolen | what came of it |
| --- | --- | --- |
| 9ed62562 | 0.1% | **No figure.** Our limit of 350 s stopped it after the day, while it read the outcomes |
| PostgreSQL 15.18, paced, on the same machine | 0.2% | **No figure.** Our limit of 390 s stopped it after cycle 238 |
| 00c369eb, on a second machine | 4.7% | Finality p50 43.1 ms, p99 167.2, worst 242.1. The record passes |

Both limits were our mistake: they left too little time for setting up and reading back. The third run settled 99.88% of the value in its first cycle, with one attempt in every cycle.
Acknowledgements had a p50 of 40 ms and a p99 of 135. An authority used 26.1 µs an obligation, and at most 489 MB.

**The target of 0.2 of the peer's p99 is not met, and there is still no fair share.** Against the peer's [earlier 491 ms](timings-with-drafts.md#a-day-beside-postgresql), from another machine, seed and cycle length, it would be 0.34.
We do not know how much of our tail is stolen time. Writing to memory first does not cure the stealing, as we had guessed: it came on two of these three machines.

## Intake

`market capacity -rate 250000 -seed 96401 korvane signed --shards 4` ran once, at 00c369eb, after the day. **It gave no figure:** 25% was stolen, and our time ran out after 305 s. So no rate is shown to hold.

## Not timed

Intake of sides or from venues, 49ec826's intake, netting alone, `bench/recover.sh`, and anything with IFMA.
