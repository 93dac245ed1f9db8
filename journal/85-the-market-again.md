# 85. The market again

## A full queue

The council [rejected acknowledged trades](bugs/queue-full-rejects.md) once 5.1 million were queued. Only the chosen option was built.

| option | verdict |
| --- | --- |
| Queue without a bound | No. A venue could add 300,000 a cycle for 600 cycles, all in memory. |
| Keep the queue in lots | No. A status takes a cycle's silence about an undated trade for its settlement, so each cycle must name them all anyway. |
| A shard holds each trade's place until its patience ends | No. After ten hours the market's own 40,000 a cycle would need 9.6 million more places. |
| Each authority puts trades off at its door | No. One corrupt authority would lift the bound, and workers have no council. |
| Five authorities sign the count after each commit | Chosen. It is one more entry in a cycle, and only while an outage lingers. |

A shard counts all that it has saved since the last count as queued, so a late count or none errs towards putting off.
The price: if settlement stands still for 5.1 million venue trades while an earlier outage of the council lingers, venues are put off until it moves. That is over ten hours of the whole market.

## Why cycles slowed while 35 million waited

One run of `market rehearse -seed 85101 -venues 1 -cycle-ms 300 ./korvane waiting` on 32 cores had a probe, which stopped it before its record was checked. Each row is 48 cycles, or about 14 s.

| up to cycle | median finality | an authority's processor time | the host's wait for its disk | written |
| --- | --- | --- | --- | --- |
| 48 | 53 ms | 26 s | 20 s | 3.5 GB |
| 96 | 60 ms | 30 s | 29 s | 5.4 GB |
| 192 | 399 ms | 32 s | 91 s | 7.0 GB |
| 336 | 58 ms | 32 s | 35 s | 7.9 GB |
| 576 | 68 ms | 34 s | 33 s | 8.2 GB |
| 672 | 682 ms | 31 s | 67 s | 6.6 GB |
| 816 | 90 ms | 32 s | 28 s | 6.3 GB |
| 864 | 492 ms | 35 s | 101 s | 7.9 GB |

**Finality follows the wait for the disk, and not the number that wait.** Of all 18 stretches, the ten with at most 51 s of that wait had medians of 53 to 90 ms. The other eight had 105 to 682.
Fifteen nodes write about 450 MB a second to one disk, because the days are played a thousand times too fast. So the logs' syncs probably queue behind that; they were not timed.

The likely source is the shard's two copies of each trade whose last day is over `trade_days` off. Each goes into a volume, an index run and every merge.
A shard's folder ended at 3.2 GB, and merges grew from 10% of an authority's profile to 25%. The scene copies nearly every trade, since it plays three days on one date. Real trades are copied from three calendar days on, so T+2 is over a weekend.

| second design | what was measured | verdict |
| --- | --- | --- |
| One copy, and only its place under the identity | 61 bytes of records for a venue's trade, and not 90 | Not merged. It changes a stored format, and came too late to be attacked or timed. |

**The row stays missed.** `-settle-after 2` now plays the scene without copies, which would test this explanation. It has not been run at full size.

## Falling due

`BenchmarkDates`, once on four shared cores: the council takes 3.7 s before the cut to draw 11.7 million, and 1.2 s after it. Cycles of 500 ms put the draw into the 7.9 s that were measured, and real ones would not.
`-squeeze 6` plays the day in a sixth of the cycles, so that each can last 8 s. It has been run only at a small size. Later cycles took the council 268 ms, of which 167 were netting and the lock.
No second design was built, and the row stays missed.

## The fullest book

`BenchmarkFullestBook` at full size, once, with the quick effort: 21.4 million carried beside every reservation **peaked at 8.9 GB**, and took 35 to 39 s after the cut on four shared cores.
That is the council alone. It has no draft and no queues, and few lots wait, so the worst case is higher.
At a sixteenth of the size and the default effort, 1.3 million obligations without funds took **38 to 40 s after the cut**, nearly all in the priced search. Half of the run's processor time was in `drain`, and a fifth in `seniority.factor`, which is worked out anew for each bid.
Both [worst-case-memory](bugs/worst-case-memory.md) and [dated-pair-delays-finality](bugs/dated-pair-delays-finality.md) stay open, with no second design.
