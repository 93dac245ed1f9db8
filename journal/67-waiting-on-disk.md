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
| | One more try, after that day | Chosen at first, and withdrawn: see the last section. |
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

## The attempt to break it

**The try after the last day [broke the parties' terms](bugs/settled-after-last-day.md).** A last day from `fail_days` is now kept as strictly as a signed one: a lot does not say which it has, and a place in the totals ends with either.

| Who goes first? | verdict |
| --- | --- |
| All that is on its last day, all day | No. A league would keep every other excess from its turns until that one's last day. |
| As many as the day's remaining cycles call for | No. A repair of the schedule changes that count without making a new tally, so a restarted authority would draw another book. |
| One pass through what is on its last day, oldest first | Chosen. The defaults give an excess 936 million places a day, and at most 800 million are open. |

The price is that one which is funded after its last turn is rejected without another try.

**8 GB is missed by four times.** The fullest book at a sixteenth of its size (1.49 million, all failing, beside 1.06 million without a turn, quick effort) had a live heap that scales to 6.8 GB, in one run. That is 285 bytes a row, where the manual said 250.
What waits is worse. One dated row for each of 30 dates, in a page that is otherwise undated, took 12 bytes each in cycle 1, and would take 16 with longer cycle numbers. The manual said under 4.
A month of that is 324 million lots, and every checkpoint copies their names twice. A suspension would read each of them. `council.WorstMemory` has the sum, and a test holds it as a known bug.
The cure for that part is to keep a group's names and marks in a record, with only its key in the snapshot. It was not built, and nor was packing the book.

Reading found nothing in the tally's reads during a state sync, in version 1's snapshots, or in retention: a lot is written anew a day before its cycle can be archived.
Not reached: turns on whole nodes, since the independent judge does not model them; and so wipes, workers and damaged records while there is an excess.
