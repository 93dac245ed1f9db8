# 67. Waiting on disk, and turns

## The problem

Three days of the market are 35 million dated trades, and the council rejected all beyond 600,000 to protect its memory. Lots were records already ([52](52-dates.md)), but:

- each lot's bytes were in memory too, 700 MB for 35 million, and a restart read them all;
- every cycle copied and sorted the list of all lots;
- each held or urgent obligation took 24 bytes in a list that was copied whole, and a cancellation wrote 10 KB;
- a suspension expanded all that it rejected, at over 100 bytes each;
- all that was due was tried at once, however much that was.

## Options

Only the chosen options were built, except where a figure is given.

| question | option | verdict |
| --- | --- | --- |
| What does memory keep of a lot? | A struct of 80 bytes | No. Members that mix 31 dates make lots of 16, which is 2 GB at the default total. |
| | Its name as the snapshot has it, in groups by first cycle | Chosen. That is about 10 bytes, and a cycle passes over a group in one step. |
| How does a row leave a lot, or get a hold? | Write the lot anew | Only version 1. One honest row in each of a league's lots would rewrite them all in one block. |
| | A mark of two bytes beside the name | Chosen |
| Who is tried when too much is due? | Only what is within portions | No. The largest member is party to half, and with equal weights its portion is 10,833. |
| | All, if it fits; otherwise portions first, and turns for the rest | Chosen. A place is charged to one party, so the portions hold as many trades as they add up to. |
| Which way do turns move? | Towards the newest | No. They never come round if the excess grows as fast. |
| | From the oldest, then backwards from the newest | Chosen |
| What if there is no turn in the last cycle of the last day? | Reject it | No. That is a rejection for our own capacity. |
| | One more try, after that day | Chosen, though it may then settle a few cycles after a signed last day. |
| Do undated obligations take turns? | Yes | No. A status takes a cycle's silence about one for its settlement. Intake bounds them. |

The choice is made before the cut, from the earlier cycles alone. An obligation's place in the book is the rank of its age in a bitmap, so nothing is sorted.
The audit deals the turns again from its own books.

## What was measured

These are single runs of `BenchmarkDates` in internal/core/council, on four cores of a host that was short of them, with records on disk.

| case | after the cut | other |
| --- | --- | --- |
| an ordinary cycle | 21 ms | The next row shows how noisy the host was. |
| beside 35.2 million that wait | 13 ms | a heap of 15 MB, a snapshot of 3 MB, a restore of 78 ms |
| the same, and it saves 40,000 more for later | 46 ms | |
| 11.7 million fall due, and 344,000 fail | 1.1 s | 16 s before the cut, 2.2 GB, 45 MB of records |
| beside those that go on failing | 214 ms, and 239 at worst | 134 ms of it is netting and the lock |

Each change by itself:

- Pages of outcomes that do not repeat a status took that day's first cycle from 98 MB of records to 45.
- A byte for each rejected row, and not eight, took a suspension of 2.5 million from 40 MiB to 24.
- Finding the ends of trails on disk was 4.6 of about 22 processor-seconds after the cuts, in a profile with 380,000 failing. The old benchmark hid that, since its records were in a map. It is now done before the cut.

The 16 s are far above the floor, which is decoding 250 MB twice. Entry 52 had 2.4 s, with lots in memory and one date to a page. In a profile at a tenth of the size, nearly all of it is the index, which takes tens of microseconds for each record, mostly in `run.directory`.

## What failed, and what is left

- A snapshot could not be restored once a suspension had rejected obligations that had no turn: the reader held their count to the number that still waited. The first tests of turns found it.
- The run on 15 processes had not loaded its 35 million when its time was up, on a host that was denied half its cores.
- `BenchmarkFullestBook` did not finish in 100 s, since the search spends long on millions without funds. It showed 0.9 GB for all reservations. The fullest book has 13 million dated obligations and about 11 million others.
  Their columns add up to about 6 GB if all fail, so **8 GB for a whole authority is not shown, and is doubtful**. Two thirds of that is three copies of the carried columns. Packing those as a snapshot does is the next step.
- While there is an excess, each cycle reads all of it before the cut, and writes anew what leaves the book, at about 28 bytes each. Marks could keep a failing row in its lot instead.
- The audit still keeps every open obligation in memory.
