# core-blocked-out-of-order: reservations that waited for a lock were tried out of order

## How it showed

Two reservations of one member waited for a cycle's lock, and after the commit there was enough for one. The newer was held, and the older was refused with `SHORTFALL`.
PROTOCOL.md says that they are tried in order of arrival (T10). There were three ways to it, each in a cycle with an abort:

- The newer travelled in the instruction with the abort, and so was answered ahead of the older, which was asked again there.
- More than 256 were blocked in all. The first 256 were asked again, and came back behind the rest.
- The older had been asked again, and its receipt was still on its way when the commit took the newer along.

## Cause

A reservation left the council's queue when it was asked again, and rejoined it at the end.

## Fix

It keeps its place until it is answered or dropped. None is asked again past an older one whose answer from before the latest verdict is still owed.
A ledger's own queue of transfers and burns is tried whole, and already kept its order.

## Tests

council: `TestBlockedReservationsKeepTheirOrder` printed `got "SHORTFALL"` for the older reservation in each of the three cases.

## Cost

In the third case the newer ones wait for one more receipt. A block with a receipt or a verdict passes over the queue.
The council's snapshot has one more byte for each reservation in the queue, so the disk format is now 18. No signed bytes have another form.

## The attempt to break it

A second reader found, by test, that the wait for one more receipt could put reservations behind the next cycle's lock. That is [core-blocked-behind-the-next-lock](core-blocked-behind-the-next-lock.md).
`TestBlockedReservationsKeepTheirOrder` fails without the fix, and has no race to lose.

By reading: an older reservation holds the queue back only until the receipts before the verdict are in, even if a corrupt ledger leaves its result out.
A member cannot keep the head of the queue, because what is asked again with a commit gets a final answer. The pass over the queue is bounded by each member's 4,096 reservations.
