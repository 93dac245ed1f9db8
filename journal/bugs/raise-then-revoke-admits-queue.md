# raise-then-revoke-admits-queue: a whole queue settled after its mandate was revoked

The seventh hunt found it, at 0856bba.

## How it showed

In a halt, a member raised its mandate and then revoked it. All eight trades that were called queued settled.

## Cause

No commit had given room back, so the waiting cycle went by the limit at its opening, and heeded nothing later.

## Fix and cost

In version 3. That of [queued-settles-after-revocation](queued-settles-after-revocation.md): a revocation counts up to the commit.

## Tests

`TestTheEndOfAMandateStopsAllThatIsCalledQueued`.
