# api-requests-crowd-out-batches: a league's reservation requests could keep other members' obligations unacknowledged for minutes

## How it showed

On real processes, members kept every authority's three limiters of `Reserve` full with good, new requests, each member within its quotas. That takes 48 members at a time. Cycles were five minutes long, and there was no fault.
Another member's one obligation had no acknowledgement after 188 s, when the run ended. With cycles of 10 s it had none after 272 s, and one cycle had not settled after 260 s. That breaks promise 19. No answer was wrong.

The 15 nodes shared four cores, so an authority had a quarter of the two that SIZING.md asks for. Hosts of that size were not tried, and would be several times quicker. But the queue is as long on any host.

## Cause

Each authority let in 98,304 requests at once, which is 10 to 28 MB. Its room in the log's pool is 8 MiB, and its batches need the same room and wait in the same queue. So a batch was turned away or stood behind many full blocks.
Every call also looks up and submits its rows again twice a second, so the longer the queue was, the more slowly it moved. The receipts that a cycle needs are ordered first, but are applied only after the blocks before them.

## Fix

Each of the three limiters has 4,096 rows in place of 32,768, which together is about one block. A member may still have 2,048 in progress. The limiter of mandates keeps its size, since only one mandate of a member for each venue is ever on its way.

## Tests

test/hostile: `TestALeaguesRequestsLeaveRoomInTheLogForBatches` printed `an authority has taken 96 full calls` before the fix. It counts what is let in, and measures no time. The first cases were run again on the same four cores.

| | before | after |
| --- | --- | --- |
| another member's acknowledgement | none in 188 s | 12 s at the flood's start, and then 0.6 to 6 s |
| requests answered in a second | 1,100 | 2,900 |
| a cycle of three attempts, with a ledger changed so that its locks block every request | not settled after 230 s | 42 s and 57 s, or up to 29 s of an authority's processor time |

So the worst cycle that was found takes a twentieth of the processor time that the smallest authority has in five minutes, and lateness does not grow with the default cycle.

## Cost

`RETRY_LATER` comes sooner. Four full calls fill a limiter, and a call that skips the line has at most 16 rows, where it had 128. An authority answers at most 4,096 requests for one ledger in a round trip, or in a second while a lock blocks them.
No format has changed.

## The same mistake at a ledger

A league also kept the four limiters of `PlaceOrders` at ReserveLedger full, with the longest names. Each replica had nearly the one core that SIZING.md asks for.
Another member's transfers took 8 s and 19 s, and the third had no answer after 34 s. That limiter now has 8,192 rows in place of 32,768, and the same transfers took 1 to 6 s.
A call that skips its line now has at most 32 rows. `TestAReplicaTakesAboutABlockOfALeaguesTransfers` in test/hostile printed `a replica has taken 20 full calls` before the fix.

## The attempt to break it

A second reader found two older bugs by test, which the smaller limiters had made easier to reach: [api-unread-answers-push-out-longer-ones](api-unread-answers-push-out-longer-ones.md) and
[api-line-for-one-ledger-holds-up-the-other](api-line-for-one-ledger-holds-up-the-other.md).

By reading, a full call is still let in after one call of each other member, since the line serves any call that fits and one always fits an empty limiter. A call that a lock blocks gives back its room after a second, even if its caller has hung up.
A draw or a release names its asset, so it waits only beside calls for its own ledger, and a deposit does not pass through the council. While a ledger is down, four full calls keep others for that ledger out, but none of those could be answered either, unless it is a replay or is refused.

By test, two authorities had limiters of a million rows and no `maxOpenRequests`, and a league of 600 kept 90 full calls at each, for 130 s with cycles of 40 s. The 15 nodes shared four cores of a busy host.
Another member's eleven obligations were acknowledged after 0.03 to 5 s, but one after 29 s, and a twelfth was cut short by the run's end. The first cycle settled 52 s late and the second 23 s, each in one attempt.
So the council made progress, as the fault budget promises. The delay is bounded, since each authority has 8 MiB of the pool and the pool is served in order. For about 40 s more than 65,536 requests were open at both ledgers together.
Had they all been for one ledger, honest authorities would have answered `Reserve` for it with `RETRY_LATER` meanwhile, which is [api-backlog-keeps-every-member-out](api-backlog-keeps-every-member-out.md). A liar that also puts such requests first in its own blocks was not run.
