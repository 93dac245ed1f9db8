# outage-mandate-pace: after an outage of the council, a mandate's pace is too quick for some members and too slow for others

**This bug is open. A venue's trade can be rejected or kept waiting because of an outage. Its sender is told, and nothing settles over a mandate.**

## How it showed

Six cycles were missed, under a mandate with room for ten trades. With five open for a later date, 8 queued trades were acknowledged and then rejected as `OVER_MANDATE`.
With none open and eight new ones in each cycle, the queue grew from 48 to 108 in 60 cycles. Version 1 would have rejected most of that queue at once, and then kept up.

## Cause

A shard hears of no outcome, so it guesses that three quarters of each mandate are free in every cycle. By reading, the guess also fails for a venue that
comes back after the third cycle, and for large trades, since each shard always takes one.

## Fix

None yet. No fraction suits both members. The council knows the room, so it should carry such a trade untried, and the pace should go. That needs a new state in statuses, proofs and the audit.
Until then, a member can raise its mandate while the queue clears.

## Tests

`TestAnOutageRejectsNothingUnderAMandateThatIsHalfOpen` and `TestAQueueClearsUnderAMandateThatIsMostlyUsedInEachCycle` are expected to fail.
