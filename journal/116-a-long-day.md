# 116. A long day

## The problem

Nobody had measured intake with a day's rows retained. `BenchmarkLongDay` gives one shard a venue's rows of one date, among 6,000 members and 100,000 securities,
and counts all processor time from parsing to merging the index. After [the columns](115-columns.md), a row took 1.6 µs in the first tenth of 36 million and 3.4 in the last.

| of that run | share |
| --- | --- |
| asking each run's filter about each new key | 26% |
| reading the disk for the filters' false hits | 14% |
| putting keys in the open volume | 10% |
| checkpoints: sorting, packing and indexing | 13% |
| merging runs | 7% |

A day has ten or more runs. Each costs a new key a cache miss and a checksum, and lets about one in 200 through to the disk.

## The options

| option | verdict |
| --- | --- |
| A flat table of all the day's keys in memory | Reasoned. It is 8 to 16 bytes a row, so 1.4 GB or more for 180 million, and the volumes must be written all the same, since checkpoints are compared by them. |
| Larger filters in the runs | Reasoned. The disk would grow, and each run would still cost its miss. |
| Merging more often | Reasoned. Each further merge costs about 0.17 µs a row. |
| A chain of ever larger filters in memory | Reasoned. It needs no rereading as it grows, but does after a restart, and its false hits add up. |
| **One filter in memory over all the runs: the sieve** | Chosen. A new key costs one word. The few that pass go on to the runs' filters, so hardly any reaches the disk. |
| Huge pages for the sieve and the open volume | Built, and removed in the next commit: 1,232 ns a row with them and 1,182 without, side by side. The host may not have backed them. |

The sieve takes one to four bytes a key. When it is full, one four times as large is filled from the runs in the background, as it is after a restart. Until then the runs' filters serve.
Its hash has a secret seed, so nobody can aim at a word. It stops growing at 128 MB, and then only lets more through. Only the newest day has one.

## Each change by itself

These are the mean ns a row of runs side by side, each on one core of a very busy host. Compare only within a line.

| change | rows | before | after |
| --- | --- | --- | --- |
| the sieve, a table that is not rehashed in every volume, and a quicker sort | 12 million | 2,192 | 1,342 |
| packing and unpacking short records in whole words | 12 million | 1,342 | 1,182 |
| screening 512 rows at a time, so that their slots are still cached when they are saved | 10 million | 1,278 and 1,332 | 1,098 and 1,174 |
| one lock for many keys, and spellings from a pool | 8 million | 1,222 and 1,349 | 1,042 and 1,168 |

With all of those, one shard took 90 million rows without AVX-512, which is four times a shard's part of 180 million. Its tenths cost 1,330, 1,290, 1,274, 1,552, 1,269, 1,485, 1,363, 1,194, 1,327 and 1,445 ns a row.
The last is 1.09 times the first, and the worst 1.17 times. The first tenth has nine million rows, so it is not quite an empty shard. That was one run. We did not try 180 million, or a whole cluster with so many.

## The default number of shards

It was 1, whatever the rules allowed, and can never be changed. `korvane genesis` now takes the power of two that gives each shard at most 125,000 rows a second, when a third of
`obligation_total` comes in the last ten seconds of a cycle. That is still 1 for the default total, and 8 for 30 million. A shard's thread could take far more from venues, but a matched
trade costs it ten times as much. More shards cost more batches, and divide each member's limits more finely, so the default stops at 32.
