# 73. Queues after an outage

## The problem

After ten hours without a council, a venue sends 120 cycles' trades into mandates that have room for about one. [The pace at the shards](68-limits-for-the-real-market.md#mandates) guessed at that room, and
[was wrong both ways](bugs/outage-mandate-pace.md): 8 acknowledged trades were rejected under one mandate, and under another the queue grew from 48 to 108.

## Options

Only the first row and the chosen ones were built.

| question | option | verdict |
| --- | --- | --- |
| Who holds the queue? | The venue, paced by the shards | Removed. No fraction suits every member. |
| | The venue, with attested room after each commit | No. It adds a claim to each cycle, and ten hours' trades would take ten more to be saved. |
| | The council | Chosen. Both tests end with nothing rejected and nothing queued. |
| How is it shown? | A new state | No. Every feed, statement and client would have to learn it. |
| | `carried`, with the reason `OVER_MANDATE` | Chosen. Proofs do not change, and a hold already carries a trade untried. |
| When is "queue or reject" decided? | As the tally takes the trade | No. A queue can be saved before the overdue cut is ordered, and that cut is the first sign of the outage. |
| | After the cut | Chosen. A revocation up to the cut then rejects even a trade that had just found room. |
| What is an outage? | Any cycles that are overdue | No. After a halt the council knows exactly which trades were over by their own cycle, and rejects those. |
| | Cycles that are cut together | Chosen |

Nobody can tell which trades of a queue would have been over without the outage, since they carry no time. So the rule errs towards waiting, which never lets more be open than the mandate allows.
It rejects at once only what no commit can make room for: a trade that does not fit beside those that wait for their dates.

A trade's wait is about the outage's length, so twice that is allowed. A queue under a mandate that is 97% used takes 32 lengths to drain, and new trades may join it for so long.

## What it costs

- A queued trade is in memory, and an undated one is an exception in every cycle. The bound of 5.4 million adds 1.7 GB to the worst case. Beyond it a trade is rejected, which is for our own capacity.
  Ten hours of the market, all through venues and all over, are 4.8 million. Lots could hold more, but they take only dated trades.
- An outage that misses no whole cycle leaves no trace in the log, and can still double one cycle's trades.
- The independent judge does not model queues. Its cycles last a second, and its outages under a minute.

## The room of missed cycles

| option | verdict |
| --- | --- |
| The threshold of a cycle's intake | No. It holds the largest member to a fifth, and that needs half. |
| New room in each of several cycles | No. A league's rows are carried, so the book would be four times the room. |
| Half for the heaviest member, and less by weight | Chosen. It needs no more memory. |

With equal weights, twelve members without funds look just like the ten firms that do most of the trading, and four of them can take all. With weights by size, a pair of them gets 37,500 of the 4.8 million.

## The attempt to break it

- **Found and fixed:** [a queue outlived a revocation](bugs/queue-outlives-revocation.md) while cycles were behind.
- The full queue was [a bug](bugs/queue-full-rejects.md).
- Sixty random stories flooded one mandate among drafts, cancellations, holds, dates, revocations and further outages, with a restart at every block. None passed the limit, and the audit passed each. Six stay, in `TestNoQueuePassesItsMandateWhateverElseHappens`.
- The independent judge was not taught. Its run of days has mandates without limits, so nothing is queued there. Any other run needs a minute in which every cut is overdue, and would then report a false failure.
- A league of equal weights is not a reopened bug: only weights can tell it from the large firms, and the promises say so.
- By reading only: the cache of trails is keyed by the settled cycle, and a checkpoint shares only names that never change. The heaviest weight is not in a snapshot, but weights change only at cuts, where it is found anew.
- Not reached: rebuilding a real node from its peers while sides are unswept. Stories restart a shard in that state, but have no archive.
