# five-minutes-not-bounded: deadlines alone could take a cycle past five minutes

- **Severity:** delay
- **Who is affected:** Networks with a slow ledger, the fullest book that the rules allow, or hundreds of millions of trades due at once.
- **What happens:** A cycle can take over five minutes to settle. Nothing is lost.
- **What to do:** Mend the slow ledger, or lower the totals.

## Record

**Part of this bug is open.** The review of 0856bba found it.

## How it showed

Each missed deadline began the three attempts again, with a new budget for netting, and the deadline doubled. Five in a row took 310 s.

## Cause

A deadline did not tell a slow ledger from one that is away. It helps only with the second, by unlocking the other ledger.

## Fix

While pulses show both ledgers to be there, an authority says no second deadline until five minutes after the cycle's first attempt. So a slow ledger costs at most six attempts and two budgets in that time.
The count cannot simply be kept across a deadline: the third attempt is sure only inside cover, and a deadline lets that go.

## Cost

A corrupt ledger that sends pulses and no receipts keeps the other's lock for up to five minutes at once. Before, it had to miss five deadlines for that.

## Tests

`TestASlowLedgerCostsACycleOneDeadlineInFiveMinutes`. It replaces a test that added up five timeouts, whatever the clocks would have said.

## What is still open

While an excess takes turns, each cycle reads all that is due, to find what is within members' portions. The last cycle of a last day reads it again for each sweep. The default totals allow 800 million.
At a 64th of that size, with the collector stopping the world, `BenchmarkTheEndOfAllThatCanWait` took 5 s to draw a book and 16 s for an attempt. That scales to 5 and 17 minutes.
`TestTheLastDayOfAllThatCanWaitEndsWithinFiveMinutes` counts those reads, and is expected to fail. [Netting](large-books-net-for-minutes.md) also leaves no slack. So five minutes are not promised.
[The design](../98-bounding-a-cycle.md#time) says why a bound on those reads would break other promises.
