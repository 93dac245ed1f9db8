# no-day-archived: a queued trade without dates holds back archiving

## How it ended

Version 4 has [allowances](../102-allowances.md), so no trade without dates waits for longer than its tries. `TestAFloodLeavesNothingThatKeepsALaterDateFromTheArchive` guards that. Version 3 keeps the old rule, since its histories must replay.

## Record, from version 3

The review of 0856bba found it.

## How it showed

`TestReadingOldCyclesFromASlowArchiveHoldsUpNoAcknowledgement` failed in its set-up. A venue's trade without dates was queued behind dated ones from cycle 145 to about 430.

## Cause

Its date is kept until a day after it ends. Promise 7 requires that, so the set-up was wrong to count on nine days.

## Fix

The set-up cancels such trades, which changes its workload, and not what is asserted. We tried letting further days pass instead. That looked only at the first day's trades, and the test failed as before, so it is undone.

## What is still open

Promise 7 does not require that all later dates stay too, but the retention cut-off is one date. A cure would keep such a trade apart, as one with a distant last day is. A shard decides that as it saves a trade, and never hears which are queued.

d9441f1d had the shard keep apart each venue's trade that it saved while it knew of an outage or a queue, and the council let go of their dates. Later dates were then archived. But a trade that was saved before the log heard of its outage was forgotten while it waited, against promise 7, so it is undone.
It also kept those copies for good, to spare the data folder some days for three weeks. And the status of a trade without dates is read from each of its cycles, which would by then be in the archive.
A whole cure needs the council to name old queued trades to the shards, and to give them trails as dated ones have. That is not built.

`TestAQueuedTradeKeepsNoLaterDateFromTheArchive` is expected to fail.

## Tests

The tests that use `archiveSomeDays`.
