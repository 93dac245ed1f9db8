# api-line-for-one-ledger-holds-up-the-other: calls in line for a ledger that was down took the room of calls for the other

## How it showed

In the attempt to break [api-requests-crowd-out-batches](api-requests-crowd-out-batches.md), on real processes. ReserveLedger was down, and 500 members kept asking one authority for full calls of cash reservations.
Another member's full call for TitleNet, whose limiter was empty, got `RETRY_LATER`. By reading, a call could also wait in two lines, for 3 s where PROTOCOL.md says 1.5 s.

## Cause

A call of `Reserve` first enters a limiter that is only meant to bound its member's share, and keeps that room while it waits in its ledger's line. That limiter had 131,072 rows, so 128 members filled it.

## Fix

It now has more rows than all the calls for which a node has memory (`endlessRows`).

## Tests

test/hostile: `TestTheLineForALedgerThatIsDownTakesNoRoomFromTheOther` printed `Ada's call for the other ledger ended with resource_exhausted: RETRY_LATER` before the fix. With the fix nothing can refuse her, however slow the host is.

## Cost

None. A member's share, each ledger's limiter and the memory for requests bound the calls as before. No format has changed.

## The attempt to break it

A second reader found nothing, by reading. That limiter no longer evicts unsent responses, but a call that was let in is also among those of its ledger's limiter. The others are refusals or empty, and count against their member's share.
Each call also counts for 16 KiB and its size in the memory for requests until its response has gone, so there are at most 16,384. The test passed four times out of four on a busy host.
