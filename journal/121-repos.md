# 121. Repos

A repo had to be booked as two trades. In a trial its first leg was rejected and its second settled, so the firm repaid 2.9 million that it had never borrowed.
A first try (0579c5ac) never landed. A review of it gave four rules and showed six faults, of which three concern repos:

| fault of the first try | its test now |
| --- | --- |
| A lender held the open beyond the term, released it, and was paid the whole interest for one cycle. | `TestNoOpenOutlivesItsTerm` |
| A lender that moved one unit away ended the close in three days, as a plain `SHORTFALL`. | `TestALenderThatPartsWithTheCollateralOwesItForThirtyDays` |
| A close at 23:58 settled after its signed last day. | `TestACloseSettlesInTheFirstCycleAtItsTime`, and `BAD_CLOSE_LAST_DAY` for a last day on the day itself |

It also warned that version 3's sweep could settle a barred close, which is `TestADaysLastSweepSettlesNoBarredClose`.

## How a close knows that its open has settled

| option | verdict |
| --- | --- |
| Each due close looks for its open | The first try. The open may be in the book or wait for its turn on disk, so each cycle searched the lots, and a close could be carried for want of its open. |
| The close's first cycle rejects an open that is left | The review's rule. It needs the same search, before netting, whenever anything takes turns. |
| The close rides in its open's note, and is written to a lot when that settles | Reasoned. The close has a position and a status from its first cycle, so the counts and the lists of what is open would all need a second case. |
| **The cycle before the close rejects the open** | Built. |

The council already knows the next cut-off at each cut, since that decides which cycle ends a last day. So an open simply has its last try when the next cut-off reaches its close. The same cycles try it as under the review's rule.
It ends one cycle sooner, and with its true reason, such as `SHORTFALL` and who was short. No close is ever due beside its open, so drafts and netting needed no change at all.
A repair of the schedule only brings a cut-off forward. That can end an open which would have had another try, and cannot make a close due.

What is left is to reject the close with its open. Rulings come in the order of positions, so a wrapper round their visitor does it, and the commit takes the close out of its lot.

## A close within the day

Lots were keyed by date. A close at 15:00 would have been drawn at midnight, and written back by each of 180 cycles. Now a lot also has one leg and one time, so a cycle finds by the names alone the closes that fall due and the opens that run out.
A name changes its date by 1 only with a flag that says so, which left that value free as an escape. So the names of version 3 keep their bytes. In the carried list the same number shares the column of `may_hold`.

The price is that two members can give each repo its own time, and so its own lot, where mixed dates gave at most 31 lots to a page of 512. A group's names are unpacked in each cycle in which any of it falls due.
By estimate, a pair that filled its 50 million places so would add some seconds of work before each cut. That was not run.

## Places

A shard hears of no outcome, so it would keep a close's place for the term and 30 days more. The largest member would pass its limit of 50 million in 18 days of overnight repos, and a repo that never opened would hold a place for a year.
So the council's count of what is open now includes the closes that wait, by shard and member. A close's place comes free with the first count after it ends.
A cancellation frees only the open's place at once, since the shard cannot tell whether it came in time.

## What it costs

These ran on four cores of a busy host. `BenchmarkRepos` is the council's part of a funded day under the default rules, with 20,000 sales and 20,000 repos in each cycle. One in ten closes within the hour.

| | to the lock | outcomes | before the cut | records |
| --- | --- | --- | --- | --- |
| a cycle of 40,000 sales | 10 ms | 0.1 ms | 0.1 ms | 67 KB |
| a cycle with repos, median of 273 | 20 ms | 46 ms | 23 ms | 654 KB |
| midnight, when 4,916,000 closes settle | 76 ms | 434 ms | 2.7 s | 12.5 MB |

None had to wait for a turn, and the peak was 0.7 GB. The default book has room for 9.6 million.

Each cycle goes once through the groups of lots, and a year of term repos has 106,000. In `BenchmarkLongRepos` a month's 8,640 added 0.3 ms to the lock, 3.5 ms to the outcomes and 25 KB of records to each cycle. A year should add twelve times that.

A shard takes 2.9 µs to save a repo, and 0.33 µs a sale. The largest part is the two lasting records, which are [never archived](bugs/disks-fill-for-good.md). By the manual's estimate, 5 million repos leave 2 GB for good. An open without dates has no such record.

A sale's row is 16 bytes larger in memory, and has the same bytes everywhere else. Three alternating runs before and after the change, in nanoseconds a row:

| | before | after |
| --- | --- | --- |
| parse a signed batch | 296 to 371 | 209 to 305 |
| save it | 303 to 407 | 250 to 348 |
| save a venue's | 116 to 185 | 148 to 152 |
| cut-off to lock, 40,000 funded | 3.7 to 11 ms | 4.8 to 5.2 ms |

The hashing of answers, which did not change, went from 81 to 153 in the same runs. So they show no cost, and could hide one of a fifth.

## Runs

224 mixed histories passed their oracle and the audit, half of them with a book of 4, and with repairs, halts, bars and retention.

All the faults that the independent check found at first were in its own new code. It held a repo that had come too late, and had no rule for a side that does.
It also read a close's pauses from a feed that the run did not fetch. Twelve simulated seeds passed with that, and the first run on real processes did not.
