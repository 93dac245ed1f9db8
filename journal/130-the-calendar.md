# 130. The calendar

In a bank's trial over Easter, a repayment of 13.5 million that was due on Wednesday was rejected on Saturday, since `fail_days` counted every day. An unmatched side expired six days before its settlement date.

## What a closed day does

| option | verdict |
| --- | --- |
| Cycles leave dated trades untried on it | The first try, 0579c5ac. A late holiday paused a purchase, and the sale that relied on it was tried alone on its last day and rejected. `TestANewHolidayBreaksNoFundedChain` has that case. |
| A late holiday moves saved last days | Lots, places and retention are all keyed by the last day. Members have also funded for it. |
| **It only decides what a new trade may name, and how days count** | Built. The council's cycle has no new code. |

The price is that a fail can settle on a Saturday. A member that cannot book that holds its fails.

## Trade dates

The window of trade dates decides what is refused for good, and what is forgotten. Counting open days naively breaks both:

- A holiday that is declared for last week, or a first weekend, would widen today's window and revive rows that were called stale. So no motion reaches a day that has passed.
- A holiday that is taken back would narrow the window. A trade that had no lasting copy, because its last day was inside the window, could then be forgotten while it is open. So for trade dates a day that was ever closed stays uncounted.

`TestNoMotionRevivesATradeDateOrShortensItsLife` checks both over random motions. To decide what is lasting by calendar days would have been safe too, but four days' T+1 trades in five would then get two records that are never archived.

A side's expiry is fixed when it is kept. Matching without a trade id never looked at expiry, since an expired side's counterpart was too late as well. A holiday ends that, and so a match now drops the expired sides that it meets.

## Sides that outlast their trade date

A side's only copy is its batch, and all that guards against its replay is forgotten with its date.

| option | verdict |
| --- | --- |
| Remember every date for 60 days | Ten times the disk for every plain trade. |
| A shard archives nothing while such a side waits | The simplest. But one side would hold a shard's disk at five times its size or more, and a real market always has one. |
| Copy the side, and take any new side of a forgotten date | A side that had a conflict, or was withdrawn, could be replayed by its counterparty and make a second trade. |
| **Copy the side, and take a late one only if it matches** | Built. |

That a side still waits shows that no trade has its identity. No new side can begin to wait, so `STALE_TRADE_DATE` and `FORGOTTEN` stay final. What is left is the late side's own past, for which its ends have lasting records.
A withdrawal has no terms, so every withdrawal has one, of about 45 bytes. Whether a side is forward goes by its signed dates and `trade_days` alone. If it went by the calendar, a side could end without a record and be forward later.
Version 3 keeps no such records, so no date of its time has forward sides.

My first version wrote one record twice, if a side was withdrawn after its reference had been refused with other terms. That would have stopped the shard. The audit had the same fault, for a reference that is used again once it is forgotten. Both have tests.

## What it costs

A trade without dates asks the calendar nothing. `BenchmarkCalendar` has what a shard asks for one dated side, in three runs on a busy host:

| | nanoseconds |
| --- | --- |
| no calendar | 16 to 31 |
| 100 holidays in a map, looked up for each day | 590 to 810, in two runs |
| 100 holidays in a sorted list, with one search for each count | 164 to 188 |

`BenchmarkStages` shows no cost to plain rows. These are a shard's nanoseconds a row, in three alternating runs on a busy host, whose noise could hide a fifth:

| | before | after |
| --- | --- | --- |
| a venue's trade | 181 to 211 | 118 to 151 |
| a signed trade | 337 to 586 | 327 to 499 |
| a side that is kept | 1,994 to 2,409 | 1,962 to 2,542 |

With a weekend, a node keeps eight calendar days where it kept six. A forward side leaves its signed row for good, in about 200 bytes.
