# 147. Acknowledgements in the rush

## The problem

In [the record day's](144-the-record-day-in-full.md) three rushes, acknowledgement p99 was 853, 2,782 and, with faults, 7,260 ms. A node had 58% of its host, so we looked for a serial stage, and for a cost that grows with the rows retained. **Without faults we found neither.**

- **The mean misled.** By half seconds, with the tunnels, the hosts were 60 to 95% busy. In the second rush one had about 45% in use where another had 70%, for the same rows.
- **The second rush was one slow host,** and not the index. It was over 80% busy throughout, sent almost nothing for 1.5 s, and went on taking a seventh of the calls.
  The sieve was 1% of the first rush's profile. We have no profile of the second.
- **One slow authority delays every row.** A venue's `Submit` has rows for all eight shards, and so for every origin, and returns with the last answer.
- **With faults the window bound.** Five origins have 200,000 rows a second each. At 0.7 s a call that is 140,000 in progress, where a process allowed 131,072 at most, and about 66,000 once calls took over 550 ms.
- **The driver is part of every figure.** Each of four gathers rows for 75 ms, which is 37 of the median of 280 outside a rush. We left that as it is.

The debug log now says each second how long rows spend in each stage, since none of the run's metrics did.

## Waits

| change | its own gain |
| --- | --- |
| Venues' rows get twice the target time, until answers have been slow for 10 s. The most in progress grows up to eight cores, and not four. | In the model of [118](118-silence-and-rushes.md), with 200,000 rows a second and a log that is 450 ms slower: the longest wait fell from 4,481 to 643 ms if the log is slow from the start, and from 661 to 0 if it slows after 4 s. |
| The SDK asks an authority last for a second, once three others have answered calls that began 150 ms after an open one of its own. | Reasoned: a slow host loses its calls after one call's time and 150 ms. It took 1.1 s of lag before. No row is sent twice for it. |
| The SDK asks for a node's health once that has been quiet for 150 ms beside three that respond, if it has a large call there. | Reasoned: a dead node is given up after about 0.4 s, where it took 1.75 times a usual call. |
| A peer skips its check once it has overheard five others vouch, and does not wait for the log to say so. | Reasoned: up to a tenth of a host's work, and only for one that lags. |
| A batch of 2,048 rows counts as full, since a second call of a rush's size would not fit in it. | Reasoned: it no longer waits 20 to 40 ms for company that it cannot take. |

They were timed only together, with 15 processes and the driver on six cores of a host that others loaded. The runs had eight shards, 30 ms, a stuttering authority, and another cut off in mid-rush.

| p50 and p99, ms, in the order of running | before | after |
| --- | --- | --- |
| 120,000 rows a second, without the early question | 1,043, 3,946 | 983, 2,638 |
| the same, with it | | 1,731, 4,949 |
| 60,000 | 439, 1,352 | 417, 1,136 |
| again | 601, 1,475 | 615, 1,553 |

**These show no gain beyond the noise.** Six cores are overloaded at the higher rate, and at the lower no window binds. The second line was already slow before its fault, and we did not find out why.

More rows in progress could overdraw an origin's budget of rows that save nothing. So those beyond 131,072 in a shard now count as spent.

| other option | why not |
| --- | --- |
| Keep venues' assured rows for the whole rush | Built first. A flood on a slow host then took 1.7 s a call for over 12 s. They now last for 2 s of slow answers. |
| Leave the log's time out of a call's | Reasoned. An overload slows the log too, so the window would be as deep, and for ever. |
| Have a lagging authority refuse calls sooner | Reasoned. Its measure of lag includes the council, which no acknowledgement waits for, and each refusal costs the call's bytes and a round trip. |

A row that a dying origin holds still needs a call's time, the 0.4 s, and another call's time. With every `Submit` of that second affected, that is the floor of p99 with faults.

## Processor time

A row wrote about 400 bytes of new memory, which a heap with 2 GB of garbage has long dropped from its caches.

- The spelling and the hashes of a batch are now on a pooled worksheet, and the answers' leaves are written over the bundle's.
- A peer keeps only the top of the tree of answers, from eight rows up. An unusual answer rehashes its eight.
- The shard's saved terms are the batch's own column, for as long as each row has saved just itself.
- The cache of blobs keeps a batch without copying it, and a new volume takes the slots of one that was saved.

`BenchmarkStages/venue` ran three times for each program, side by side, with IFMA and a heap of 1.5 GB. It leaves out the collector, and the last item.

| ns a row | before | after | floor | what gained |
| --- | --- | --- | --- | --- |
| parsing, spelling and identities | 238, 238, 245 | 219, 216, 223 | 70 | the worksheet |
| checks, and the bundle's tree | 119, 122, 126 | 115, 104, 119 | 110 | a pooled level |
| the tree of answers | 157, 165, 164 | 127, 113, 128 | 55 | the worksheet, and only the top |
| the shard's thread | 232, 244, 239 | 209, 208, 215 | 100 | borrowed terms |

That is 11%. `BenchmarkLongDay`, which counts everything and keeps whole trees, gave 1,311, 1,433 and 1,337 ns before, and 1,240, 1,482 and 1,247 after. **The target of 1.8 µs a row on the hosts is missed.**
No function there has a twentieth of the time. Of 4.8 µs a row, the signed tenth's signatures had 0.4, SHA-256 in lanes 0.4, the index 0.35, and writing batches to fresh pages of the kernel's cache 0.2.

## The next run on 15 hosts, and rows that are sent twice

97a98503 had all of the above, and the same day's changes to the tally and the log. Each run was made once, with three cycles. **Both targets are missed.**

| acknowledgement p50 and p99, ms | 7cff1bcd | 97a98503 | target for p99 |
| --- | --- | --- | --- |
| the rush | 535, 1,719 | 443, 839 | 500 |
| the rush with faults | 4,610, 9,467 | 2,545, 6,632 | 1,500 |

The stages are a row's mean ms at its origin, from the debug log, and leave out the driver's gathering and 30 ms of distance.

| | waits for its turn | is packed and sent | is stored | is ordered and applied | is signed | is covered |
| --- | --- | --- | --- | --- | --- | --- |
| floor | 0 | 0 | 30 | 45 | 15 | 30 |
| outside a rush | 0 | 17 | 35 | 78 | 15 | 29 |
| the rush, by seconds | 0 to 5 | 4 to 19 | 53 to 89 | 137 to 201 | 17 to 32 | 9 to 21 |
| its seconds with faults | 0 to 512 | 8 to 35 | 67 to 245 | 342 to 616 | 35 to 324 | 1 to 18 |

Without faults the window no longer bound, and a slow origin's share fell to a fifth of the others' within a second. With faults the log made five blocks a second, and **searching for rows that were already saved took 40% of the shards' time.**
When the log stalled at the fault, every call under way passed three times its usual time, and the SDK sent them all again. One healthy authority had 61 calls given up. A shard's one thread then read and checked a page for each such row. That was the serial stage, though only after a fault.

| change | its own gain |
| --- | --- |
| A large call is not sent again, for up to 3 s, while three other authorities have calls open and none has overtaken it. | Reasoned from those 61: about half a million rows are not sent twice. |
| A shard keeps its place in the last page that it read for a batch. | `BenchmarkRetained`, side by side: a recent row's retry fell from 5.1, 6.2 and 6.5 µs to 2.6, 2.7 and 1.9, and an old one's from 16 to 17 µs to 8 to 10. Rows in any other order cost what they did. |

Those two came after that run. One more local run at 60,000 rows a second, with both, had 734 and 1,901 ms, on a host that was slower in every stage. Its record passed.

Matched sides were not worked on.
