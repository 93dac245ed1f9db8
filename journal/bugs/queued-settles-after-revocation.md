# queued-settles-after-revocation: a trade that was called queued settled after a revocation

The review of 0856bba found it.

## How it showed

With a ledger paused, two trades had the same status after a revocation. One settled, and the other was rejected.

## Cause

A status is as of the last commit, but the next cycle had already given the trade room, and heeded no later mandate.

## Fix

In version 3. A queued trade can be stopped until the commit that changes its status. An attempt that is under way is aborted with the cause `mandate`. [Entry 86](../86-measuring-outages.md) has the design.

## Cost

Each mandate with a trade that is leaving its queue can cost a cycle one more attempt.

## Tests

`TestTheEndOfAMandateStopsAllThatIsCalledQueued`.
