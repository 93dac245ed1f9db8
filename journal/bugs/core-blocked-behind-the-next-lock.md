# core-blocked-behind-the-next-lock: a reservation that a commit left waiting went behind the next cycle's lock

## How it showed

Two reservations waited for a lock. The commit could take neither along, because the ledger still owed its answer to the older. That answer came in one block with the commit's receipt, and the next cycle was already cut.
Both were asked again behind that cycle's lock, and were blocked again, although the money had been there after the commit. The cycle could then use it, and they would be refused with `SHORTFALL`.
PROTOCOL.md says that what waits is tried after a commit, and before the next cycle's lock.

The older one met this before the fix of [core-blocked-out-of-order](core-blocked-out-of-order.md). That fix extended it to every newer one in the queue, whoever had made it.

## Cause

The council asked again at the very end of a block, after it had added the lock. That is right only for a lock that travels with an abort.

## Fix

In a block that makes an attempt and has no verdict, the council asks again before it nets. The steps go ahead of the lock, and the forecast counts them.
An instruction still repeats at most 256 reservations. So of a longer queue, the rest can still come behind the next lock, and wait for its certificate.

## Tests

council: `TestWhatACommitLeftWaitingGoesAheadOfTheNextLock` printed `final false` for the older reservation, and for the newer when it was asked about alone.

## Cost

None was measured. An old log would be replayed differently, which disk format 18 prevents. No snapshot or signed bytes have another form.

## The attempt to break it

Nobody else has tried yet.
