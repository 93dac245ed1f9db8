# 93. The fullest book in 8 GB

## The problem

The default totals allow a book of 29.2 million, and 800 million more that wait. By arithmetic an authority then [needed 21 GB](bugs/worst-case-memory.md). The limits could not be lower, and no digest could change.

## Options

Only the chosen ones were built.

| question | option | verdict |
| --- | --- | --- |
| How are carried obligations held? | As a snapshot had them, in varints | No. Rulings, queues and turns read them by position. |
| | In blocks of 512, each column as narrow as its range | Chosen. That is about 5 bytes a row for small trades, and 25 if every amount takes 63 bits. |
| | Unchanged blocks shared between a cycle's three lists | No. A league can end one row in each block. |
| | In mapped files | No. The core reaches no disk, and a failed read would be a signal. |
| What of the draft? | Skip one that would not fit | No. Hosts differ, and five large ones can order a draft that two small ones must fit too. |
| | Two bitmaps in place of its two lists of reasons | Chosen. An amount follows from its account's level. |
| And the checkpoint's copy? | Share the blocks | Chosen, from version 3 |
| Where do the names and marks of lots go? | Into fewer bits | No. Forty marks scattered over a page need about 1.6 bytes each, against 2. |
| | A record for each group, written at each change | No. One cycle's modifications can touch every group, which is 2.2 GB. |
| | That record, with the changes since in memory | Chosen, from version 3. It is written anew once they are a sixteenth of it, for at most 128 MiB in a commit. |

## What was measured

`BenchmarkFullestBook` uses up every total but that of what waits, with all reservations, two drafts, a retry and a checkpoint. These are its peaks of live heap at a 64th or a 128th of the size, scaled up, in GB. They are single runs, and buffers of a fixed size make the first column a little too high.

| trading | with the carried lists packed | and netting, reservations and lots trimmed |
| --- | --- | --- |
| `junk` | 7.6 | 4.8 |
| `seesaw` | 8.4 | 4.5 |
| `absurd-seesaw` | 8.1 | 5.2 |
| `widest`: 63-bit amounts in every account, all urgent | 10.3 | 6.1, and 5.5 once conditions took two bytes |

The profiles gave each part, at full size: the draft's reasons 1.9 GB, the urgent exchanges' copies 3.9 against 0.9, the first attempt's exclusions during the second 0.7, reservations 0.7 against 0.5, and a checkpoint's second copy of its records 0.9.

`widest-pair` needs most, and was played once at full size, with a node's limit of 6.8 GB. Its second cycle, in which an excess takes turns, had these peaks. The process's own peak was 7.2 GB.

| step | live GB | seconds, on two shared cores |
| --- | --- | --- |
| drawing and tallying | 3.5 | 56 |
| two drafts | 5.8 | 47 |
| the first attempt | 5.1 | 25 |
| a second | 4.4 | 12 |
| the commit | 5.8 | 18 |

The estimate is 6.2 GB, with the names of all that can wait. Sides and caches add 1.7, by arithmetic, so there is little slack.

## Wrong guesses

- The old sum took a row for the unit of cost. A page is one too, which [entry 98](98-bounding-a-cycle.md) deals with.
- A register took its new classes a sixteenth at a time, to spare a map, and looked each up by bisection. At full size the first draft had not ended after three minutes. It now sorts them and merges, and the first two drafts took 55 s.
- The first test sampled the live heap beside a concurrent collector, which counts all that is allocated meanwhile. It read 86 MB on four cores and 104 in CI. It now stops the world, and the packer uses its buffers again.

Fits were compared before and after on 120 seeds of drafts, repairs and urgent marks, and were the same.
