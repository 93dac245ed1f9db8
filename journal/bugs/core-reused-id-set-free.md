# core-reused-id-set-free: a request was told `ID_REUSED`, and a copy of it was carried out later

## How it showed

A cycle's lock blocked a reservation, and then its member's key was replaced. A request with other terms under the same id, signed by the new key, was answered `ID_REUSED`, which is true for good (T3).
After the cycle's verdict the first reservation was dropped, as PROTOCOL.md says, and its id was free. The refused request was then ordered, and locked the member's funds.

## Cause

The council called an id reused as soon as another request was open under it. It did not ask whether that one could still be dropped.

## Fix

While the open request is a reservation whose key has been replaced, another under its id gets no answer. It waits until the first is decided or dropped, as at a ledger.
Before the key is replaced, `ID_REUSED` is safe: whatever frees the id also ends the key that signed the second request.

## Tests

council: `TestAnIDThatMayBeFreedIsNotSaidToBeReused` printed `the new key's request is answered ID_REUSED, while the id may yet be freed`.

## Cost

Such a request may wait for one verdict, and be told `WAITING_FOR_LOCK` meanwhile. No format changed.

## The attempt to break it

By reading, a second reader tried a key that is replaced twice, a node that lags behind the amendment, a reservation that a motion has released, and the other refusals that are true for good, at the council, at a ledger and for mandates.
Each of those rests on a record or a number that is never taken back, or else on a key that has ended by the time the id is free. Nothing was found.
