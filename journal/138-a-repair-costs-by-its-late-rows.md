# 138. A repair costs by its late rows

## The problem

On 15 hosts the repair at the cut took 1.3 s after a rush, and 6 s after a rush with faults ([144](144-the-record-day-in-full.md)). Mends took 1 to 4 s, so they fell behind a million rows a second.
In `BenchmarkCutToFinality` at 30 million, the mends of 4.5 million rows took 5.2 s on four cores. A profile showed little search, and much work that had been done before.

## What each change gained

None of these changes what a proposal or a record looks like. Processor seconds are from profiles of single runs on a busy host, so they are rough.

| work that was repeated | it took | now |
| --- | --- | --- |
| Every small knot was untied afresh for one sale from an empty account | 5.6 s of those mends | Such a sale leaves no choice, so a repair gives it to the peel. 1.2 s, for twice the rows. |
| Each new row's accounts were looked up a second time | 1.6 s | The tally marks them as it posts the row, for 0.04 µs. |
| Each account's funds were searched for twice in a repair | 0.6 s | Its note has them. New accounts' searches go in step. |
| Late accounts were kept in order, for a pass that is seldom made | 0.5 s | That pass sorts them. |
| Four lists by account were moved whenever they had grown by 3% | 0.6 s, and 2 s of a cut on real hosts | A whole draft reserves twice its accounts, and touches the pages. |
| The cut blamed all 3.7 million failures | 0.42 s at the cut | A draft keeps its blame, and copies what has not moved: 0.10 s. |
| Sparing, the debt of an outage and the conclusion each unpacked every carried note | 250, 83 and 91 ms of wall time | The tally keeps a byte of each: 22, 14 and 21 ms. With room for all, sparing needs no order, and uses all cores. |
| Root causes missed the cache at each failure | 1.0 s | They are read 64 at a time: 0.5 s. |
| A ledger looked up every changed debit of a lock | not measured alone | It looks up only those that have grown, or were overdrawn. |

A draft keeps its blame only while at most a quarter of the book fails, since that takes up to 84 bytes for each failure. So the worst case of memory is no larger.
To copy the blame and the lists takes 55 ms, so a mend that has moved under a part in 32 of the accounts leaves them alone. That took a mend of 120,000 rows from 160 ms to 80, and made no difference to the cut that we could see.

Only the first change can alter a choice, and only in version 4. We played one cycle of the shape `close` through netting alone: 20 million rows in a draft, ten million in 13 mends, and 263,000 at the cut.

| one run each, on four cores | before | after the first six |
| --- | --- | --- |
| tallying and mending the ten million | 5.2 s, or 11.0 of processor | 3.4 s, or 7.3 |
| a mend of a million | 350 to 690 ms | 174 to 226 |
| the repair at the cut | 287 ms | 101 |
| the 1,773,328 exclusions and their amounts | | the same bytes |

## The benchmark

Its rush was 4.5 million rows, and every mend finished for free. Now ten million come at their pace, the real timetable calls for mends and drafts, those have three cores, and what runs past the cut counts.

| ms at 30 million, on four cores | before | three runs after | target |
| --- | --- | --- | --- |
| the load of the host, which has 32 cores | 40 | 55, 100, 150 | |
| the path | 365 | 206, 340, 348 | 190 |
| after a rush | 495, by the old rush | 328, **3,276**, **3,861** | 240 |
| in a disturbed cycle | 619 | 232, 222, 463 | |
| the conclusion, by the path's cycle | 1,286 | 899, 1,651, 1,729 | |

**The targets are not met.** The runs are of successive commits, and the last two had cores at about half their speed: tallying alone took 4 s of the rush, against 1.6 in the first.
The mends then fell behind, and a staged draft took 3 s more, which in this benchmark includes the ledger's work. [The timetable](139-mends-up-to-the-cut.md) allowed for the rows that wait in the third run, and that did not prevent it.
It does not know the tally's own time. A host that is so strained should call for no stage at all, and that is the next thing to try.

## Wrong guesses

- We expected the tally's pause to be the limit. The pause only adds two times that intake's cores could not have overlapped anyway: 0.13 s and 0.19 s for a million rows.
- We first reserved half as many accounts again, and more at each later draft. On real hosts that move fell inside the rush, and took 2.3 s of processor time.
- Reserved memory that is read before it is written faults twice. On a crowded host that was half of a mend.

## What is left

The cut still copies 88 MB of blame and 60 MB of legs, scans the blame three times, and hashes the tree, in about 0.45 s of processor time.
**The conclusion still holds the council,** for about 0.9 s. The vote of [114](114-long-locks-and-the-conclusion.md#the-conclusion) is still the only cure that we know, and was not built.
