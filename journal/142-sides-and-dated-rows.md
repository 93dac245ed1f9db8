# 142. Sides, and dated rows

## The problem

A trade that is sent as two sides cost an authority 36 µs, and the target was a third of that. A venue's trade with a settlement date, which is the usual kind, was not [plain](115-columns.md).

In a profile of 375,000 matched trades without AVX-512, the shards had 11 µs of each, signatures 10, system calls 5, and parsing 2. No line of the shards' part had a tenth of it.

## Sides

| change | what it removes | µs a pair of that, in a profile of `BenchmarkMatchedTrades` before |
| --- | --- | --- |
| The cache has a side's fields and its seal, and not its encoding. Seals are hashed in lanes with the batch. | Encoding, decoding, spelling and hashing the earlier side | 1.4 |
| A sender's list repeats each side's counterparty, for 4 more bytes | A fetch from memory at each step of a search | 0.8 |
| The heap is eight wide, and has no interface | Most of its levels | 0.5 |
| The counterparts of 32 rows are fetched together | Waiting for each in turn | 0.6 |
| An ordinary side is checked by its numbers | Three look-ups of names | 0.9, in the cluster's profile |

They were timed only together. `BenchmarkStages/sides` ran twice for each program, in turns, on one core of a busy host without AVX-512. The floors are those of [109](109-where-the-time-goes.md)'s review.

| ns a side | before | after | floor |
| --- | --- | --- | --- |
| parsing and hashing | 382, 420 | 488, 491 | 300 |
| checks, with the signature | 2,068, 2,196 | 1,991, 2,014 | 1,600, by [63](63-lanes.md) |
| keeping | 1,323, 1,522 | 1,232, 1,314 | 150 |
| matching | 2,120, 2,528 | 1,558, 1,702 | 150 |

So a pair's stages fell from 8.8 to 7.9 µs, and the shard's thread from 3.7 to 2.9. **The target of three times the rate is missed by far.**
Runs of 15 processes on four cores could not show the difference: one after the other they gave 32 and 44 µs, while the driver's own time doubled, and side by side 88 and 83.

### Why no format changed

A member could sign one root for many sides, as a venue does. By the profile that would take 10 µs of signatures, and perhaps 3 of bytes, from 32. That is under twice the rate, and it was not built.
A bundle has one member's rows for one shard. At 600,000 sides a second, 600 members and eight shards, the mean bundle gathers six rows in 50 ms.
And the other party's proof shows the earlier side with its signature, so 68e3ceba's SDK could not verify a trade whose counterparty had upgraded.

## Dated rows

A batch's plain rows may now have seven timings between them. The first row of each venue and timing goes through every rule, and those that follow only through the rules for their parties.
They get their places on loan while no limit is near, and those are counted once for each run. A trade with a distant last day still takes the general path, since it has records of its own.

| ns a dated row, in the same runs | before | after | a row without dates |
| --- | --- | --- | --- |
| parsing and identities | 240, 269 | 126, 129 | 120 |
| checks | 186, 193 | 117, 119 | 118 |
| the shard's thread | 474, 519 | 121, 129 | 100 |

## From the profiles of 15 hosts

These are of [the record day](144-the-record-day-in-full.md)'s first runs: two authorities, for 8 s of a rush each, which used 77 s of processor time.

- **Limited mandates cost nothing more.** A shard asks only whether a mandate is live. The council does the same sums with and without limits, and spent 1.1 s on them, or about 0.09 µs a row.
- **A fifth of the batches were parsed twice,** because the shelf held 0.3 s of a rush. It now has 32 MiB for each shard, up to 256. In the next run it was a thirteenth.
- **Asking whether mandates are live** took 1.1 s, in waiting for memory. A shard now keeps a bit for each. **Fetching names** took 1.6 s, and 0.9 from a flat table, in a run with more rows.
  `BenchmarkStages` shows neither, since its network fits the processor's cache.

## What failed

- **Huge pages for the heap** (bfb379e0). A fresh page cost 3 µs, and 0.25 as part of a huge one. Faults fell from 45,000 to 2,000 in a run, but a venue's row cost 5.1 and 5.8 µs, against 5.1 and 5.3 without.
- **Reading old batches into columns,** for a tally that is behind. A venue's row fell from 138 to 92 ns, and a signed one rose from 136 to 205.

## What is left

Intake's own part of the rush was about 2.9 µs a row. The origin still reads each row twice and hashes it twice, which is about 1% of an authority's time.
Spares are not used for batches that have bundles. They would save 3%, and make each batch wait for the slowest of four peers.
