# 127. Hard books, on a quiet host

## The problem

A review's closing auction took 9 to 11 s to become final at 68e3ceba, and our generator's took 1.6 s. We had tuned netting to our own shape, and needed books that it had not seen.

## What makes a book hard

The shapes `crossing`, `syndicate` and `contested` fund each account for the cycle as it was planned, and then let some rows miss the cut.

**Our first auction was easy.** Half of its rows were in rings, and version 3 netted a million in 0.1 s. So did nearly all of 30 random seeds, and the slowest took 0.4 s.
We wrongly guessed that the benchmark had the deep search off. A scan of 16 settings then showed the cliff:

| share of the auction in rings | first cycle under version 3, on four cores |
| --- | --- |
| 0.9 | 0.08 to 0.46 s |
| 1 | 4.4 to 6.5 s |

A few rows outside the rings leave bonds to spare, which stop a shortfall from spreading. Without them, one late link opens the whole auction. `crossing` now has only rings, and half of the `contested` seeds do.

## Finality

`bench/peak.sh calm syndicate crossing` ran alternately on 68e3ceba and b58654cd, on one host of 32 cores without IFMA, with seeds 70300 to 70302. Every record passed its check.
[Knots](112-knots.md) were tuned on other seeds of these shapes. The changes that won back value there came after these runs. Times are in ms, for the three runs.

| | 68e3ceba | b58654cd | target |
| --- | --- | --- | --- |
| a million with an auction, at 30 ms: worst finality | 19,415, 21,804, 18,927 | 518, 562, 495 | 500 |
| its acknowledgement p99 | 1,334, 1,450, 1,315 | 413, 525, 444 | |
| its value settled in the first cycle, % | 95.17, 95.46, 95.36 | 95.22, 95.82, 95.51 | |
| 600,000 with a new issue, at 30 ms: worst finality | 868, 340, 1,702 | 556, 429, 546 | 400 |
| its value settled in the first cycle, % | 98.83, 99.01, 98.78 | 99.03, 98.98, 98.97 | |
| 40,000: median finality | 44, 48, 48 | 45, 42, 39 | |
| 40,000: median acknowledgement | 60, 63, 61 | 32, 31, 31 | 35 |

In an earlier three pairs, 68e3ceba took 19 to 23 s on the auction, and 78fb2e8d, which has version 4's ground and none of this work, 20 to 26 s.

## Intake

These pairs are of 68e3ceba and 058fa2d3, which has only the first changes to intake. The host was losing time to its neighbours, most of all in the first pair, where 68e3ceba's run was stopped after 300 s.

| | 68e3ceba | 058fa2d3 |
| --- | --- | --- |
| median acknowledgement at 30 ms | 598, 232, 214 | 218, 186, 178 |
| 600,000 venues' rows a second for 30 s: acknowledgement p99 | stopped, 45,795, 972 | 1,684, 410, 407 |
| an authority's µs for each of those rows, in all | stopped, 8.2, 5.3 | 4.4, 4.3, 4.2 |

With the columns and the sieve, `bench/peak.sh venues=750000` ran alternately on 68e3ceba and bf8b60d6, with seeds 70400 to 70402. Every record passed.

| 750,000 venues' rows a second, offered for 30 s | 68e3ceba | bf8b60d6 |
| --- | --- | --- |
| thousands saved a second | 357, 496, 379 | 746, 743, 745 |
| acknowledgement p99, s | 41, 21, 32 | 0.72, 0.89, 0.93 |
| an authority's µs for each row, in all | 7.8, 6.3, 7.2 | 4.2, 4.3, 4.2 |
| worst finality, ms | | 517, 624, 522 |

## Where the time goes now

This table gathers single runs on busy cores from the entries that it names. It replaces the order of work in [109](109-where-the-time-goes.md), until that run is repeated on separate hosts.

| step | now | limit or target | entry |
| --- | --- | --- | --- |
| an authority's work for a venue's row | 2.6 µs | 0.6 | 115 |
| from the cut to the lock, at 30 million | 0.26 to 0.40 s; 0.43 to 0.57 if the cycle is disturbed | 0.07 | 113 |
| recording that cycle's outcomes, which holds the council | 0.9 to 1.5 s | none on the council's thread | 113, 114 |
| a book that is short of cash, at 3 million | 6 to 16 processor seconds | 10 s | 112 |
| a hostile book | not measured since its caps were removed; version 3 takes about a minute | 10 s | 111 |

Sides are untouched: a pair took an authority 36 µs at 30,000 a second, of which a quarter was the shard's thread, and an eighth was checking batches.

## Runs that failed

- **CI at 058fa2d3** ran on a host with a load over 400, and was stopped after 36 minutes. Three failures were real, and are mended: a style check, the repos' columns, and the console's page for a shaped trade.
  In eleven other tests or cases, nodes were late or stood still. None of those failed in the next run.
- **CI at b58654cd** failed two tests. One looked for a revocation without the time that it now signs. The other showed [stand-in-takes-moves](bugs/stand-in-takes-moves.md).
- **CI at bf8b60d6** failed `TestABookThatIsScatteredOverItsPagesFitsTheHost`, by under 1 MB of 103. Since 2f5bc39f a commit had kept a copy of every failure's terms until its end, which took it from 88 MB to 100–103.
  It reads them from the book again, and takes 87–88 in four runs. The test is unchanged. The conclusion at 30 million was timed before this.
- **The quick tests on two cores** at b58654cd ran beside that CI run, on the same cores. All passed but `cmd/korvane`, whose scripts ran out of their ten minutes. Run alone on two such cores, it passed.
- **CI at 8de6182f** took 46 minutes on a slower host, and failed one planted bug of the audit, whose 19 histories ran out of `go test`'s ten minutes at idle priority. [The test](runs/13-changed-tests.md) now stops at the first history that shows its bug.
