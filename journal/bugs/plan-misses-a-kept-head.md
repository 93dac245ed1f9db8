# plan-misses-a-kept-head: a recovery's plan could be refused at a later step, though nothing had changed

## How it showed

A search of the drills for orders of events that could fail them found it by reading, and a test showed it. A group is lost while it leaves a signed head, so only one or two keepers have that.
`recover plan` does not see the head. `recover sign`, an approval or `recover order` may, and then says that the plan does not own up to it.

## Cause

Each step asked only a quorum of the keepers, and not always the same one.

## Fix

The `recover` commands hear every keeper that answers within 3 s. Approvals and `recover order` still ask a quorum, which then shows nothing new. A keeper that was away can still bring a later head, and the plan is then rightly made again.

## Cost

One more call to each keeper, and 3 s for each such command while a keeper hangs. It was not timed.

## Tests

`TestAHeadIsFoundThoughOnlyOneKeeperHasIt`.
