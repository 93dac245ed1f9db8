# 52. Dates

## The problem

An obligation settled or died within four cycles, tomorrow's trade settled today, and whoever signed first gave the other party a five-day option. Members expect a
settlement date, and a fail that is tried for days. The council could not keep anything for so long, for four reasons.

- Every carried obligation was an exception in every cycle. A day's 11.5 million would have been hashed and written 288 times.
- Carried obligations are in the snapshot, which is taken every 16 cycles.
- A status walked from an obligation's first cycle to its last, which could now be 17,000 cycles.
- The oldest carried obligation held back the retention cut-off. One row with a distant last day would have stopped all retention.

## Options

Only the chosen options were built. The others were judged on paper.

| question | option | verdict |
| --- | --- | --- |
| Where does an obligation wait? | In its shard, which hands it over on its date | No. Limits, mandates and suspensions need the council to know of it from the start, and the shard's batch may be archived by then. |
| | In the council's snapshot | No. That is over 200 MB for each checkpoint. |
| | In lots of at most 512, which are records that the snapshot names | Chosen. The snapshot is 343 KB for 11.5 million. A cancellation rewrites one lot. A lot is written again every `trade_days`, so that no restart reads cold storage. |
| How is a failing one kept? | In a book of its own | No. It must be netted in every cycle anyway, in order of age among the others. |
| | Among the carried, with a note of what was last said of it | Chosen |
| How does a status find the last change? | A record for each obligation that ends | No. It says nothing of one that is open, and a record for each had made commits slow before. |
| | Ask the council's memory | No. A funding read needs the state as of one cycle, so that three authorities agree. |
| | A numbered trail for each page, with the whole page in every 16th step | Chosen. It takes a bisection and at most 16 reads, as of any cycle. |
| How does an identity outlive its trade date? | Look in the archived index | No. Any member could make a shard read cold storage in the middle of a block. |
| | A copy of the row that is never archived, if the last day is distant | Chosen. It is never deleted either. With the default rules a trade for two days on needs none. |
| What is `accept_by_ms` compared with? | The open cycle's start | No. The obligation could be accepted five minutes late. |
| | Its cut-off | Chosen. It errs towards refusing. |
| Whose limit does a venue's trade use? | The member's own | No. A venue could keep out the member's other trades. Each venue has a count for each member. |

A change is a change of state, or of the account that is short. The amount lacked changes in nearly every cycle, so it does not count. Nor does whether the shortfall is a
knock-on, which is known only after the proposal has been hashed.

Suspensions used to be looked for as far back as the oldest carried obligation, and any that was found made the cycle read every obligation. That would now have gone on for two months. Each
commit has already rejected all that was barred up to its cut, so a cycle now looks only at later amendments.

## What was measured

[PERFORMANCE.md](runs/performance-of-version-1.md#dated-obligations) has the figures. Those that wait cost a cycle nothing that could be measured. Saving them does cost: 40,000 new ones
add 15 ms of the council's work, of which about 12 are done while the ledgers lock.

One guess was wrong. Fewer failing obligations are not always cheaper: 211,000 cost 255 ms and 308,000 cost 169, because a book of up to 262,144 goes whole to the search.

The tally used to begin with the first chunk, which in a quiet cycle comes at the cut. Taking in 11.5 million lasts 2.4 s, so it now begins half a second after the previous commit.

## What was not done

Five authorities that start with the same wrong date settle that date's obligations. Retention is safe from this because it goes by running time, and may be late. A settlement
date cannot: every outage would move the start of the day for good. A repair of the schedule puts what is still open back to wait.

An outage still uses up the carries of an obligation without dates, which was to behave as before. A last day avoids that.

While checking this work, a seed of the simulator showed that its model took a mandate whose member's name had been tampered with. The council had rightly refused it.
