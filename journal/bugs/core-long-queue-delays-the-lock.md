# core-long-queue-delays-the-lock: a league's blocked reservations could keep the next cycle waiting for minutes

## How it showed

On real processes, 40 members each had 4,096 reservations blocked by a lock. After the commit, the next cycle waited 25 s for them on an otherwise idle network over loopback. That is 39 ms for each of 640 round trips.
At that rate 600 full queues take over six minutes, which is longer than a cycle. With the 200 ms that finality takes between distant sites, about 95 members would be enough.

That run kept the lock standing by pausing TitleNet, but a league needs no fault. What it sends just after a cut-off is ordered behind the lock, and the commit waits behind that.
Each authority lets in 32,768 requests for a ledger at once, and as many again in calls that name both. So by reading, the seven together can have some 450,000 blocked by one lock. Those that are then refused leave their places free for the next cycle.
With short cycles or distant sites, a league could therefore make settlement fall further behind in every cycle. That breaks promise 19, and K2 and K3. No answer was wrong.

## Cause

Since [core-blocked-behind-the-next-lock](core-blocked-behind-the-next-lock.md), a lock waits until the queue has been served. But the queue drained by 256 in a round trip, while one block can add some 25,000 to it.

## Fix

An instruction with a verdict still repeats at most 256. Any other repeats up to half of the queue, within 256 and 16,384. Those just answered still count in the queue, so two round trips serve any queue of up to 32,768.
A queue of up to 512 is served exactly as before.

## Tests

council: `TestALongQueueHoldsUpTheNextLockForOnlyAFewRoundTrips` has two full queues, and printed `got 31, want 2` before the fix.

The first case was run again, and the next commit came after 3.5 s. The queue had taken 16 s to fill. With 20 members and the longest names it came after 2.2 s, and the history passed its audit.
The model in [the sixth hunt](../runs/sixth-hunt.md#the-ledgers-the-councils-requests-governance-and-modifications-against-models) checked the order and the answers, with 1 and 3 in place of the two limits.

A second case had the 40 members send 82,000 requests at each of ten cut-offs, 6 s apart, with no fault. That is far more than the 15 nodes could check on their four cores, so cycles were late with the fix too.

| build | the worst lateness |
| --- | --- |
| without the fix, twice | 93 s and 73 s. One cycle took from about the 30th second until 25 to 45 s after the flood had ended, and the rest then followed at once. |
| with the fix | 61 s |

## Cost

An instruction may be 5 MB longer, and its receipt 0.9 MB. A block of new requests could already make one 3 MB longer. A lock that travels with the last of a long queue, and a verdict that follows an abort, wait for those bytes.
A league can still make a cycle late by as long as the authorities need to check its requests, which each member's quota bounds.

An old log with a longer queue than 512 would be replayed differently, so the disk format is now 19. No snapshot or signed bytes have another form.

## The attempt to break it

A second reviewer could not break it.

**By reading.** The tightest limit on an instruction is the 48 MiB of a blob, which must hold all its short steps. The repeats add 4.7 MB to those, with the longest names and amounts.
Long legs do not count, since they go in chunks. The most beside them is about 42 MB. That needs a block with over 32 MiB of receipts, all for reservations that a motion released while they were being locked.
So the sum fits, and so also fits a reply, a volume and a part of an audit log, which allow more. The repeats add 0.6 MB of results to a receipt, and the receipt's limit counts each step.
No call of the API carries an instruction or a receipt, and no decoder bounds their lists but by their bytes. No encoding has changed, so neither have the vectors.

**By test.** `TestTheLongestQueueIsRepeatedInOrderAndInBoundedParts` reaches the limit of 16,384 with the longest names, and checks the size and the order of arrival. With the limit taken out it printed `got 18432, want 16384`.

The lateness that was left in the second case was not only that of a small host. It led to [api-requests-crowd-out-batches](api-requests-crowd-out-batches.md).
