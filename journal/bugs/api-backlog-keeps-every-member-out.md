# api-backlog-keeps-every-member-out: a backlog that other authorities had ordered kept every member's requests out

## How it showed

In the attempt to break [api-requests-crowd-out-batches](api-requests-crowd-out-batches.md), two Byzantine authorities kept more than 65,536 of a league's requests open for about 40 s.
On real processes, with that many open for one ledger, an honest authority whose limiters were empty answered `RETRY_LATER` to a member's one draw, and to the call of a member with nothing open.
Neither got a place in any line, and every honest authority would have said the same for as long as the backlog was kept up. That breaks promise 19. No answer was wrong.

## Cause

`Reserve` refused every call for a ledger that more than 65,536 requests awaited (`maxOpenRequests`), whoever had made them and whichever authority had ordered them.

## Fix

Past 65,536, a call is refused only if a signer of its rows has more than an equal part of that number open at the ledger, which is 109 with 600 members. The council counts them by signer, and rebuilds the count from its snapshot.
Only a member's own signed requests count against it, and it is let in again once they are answered.

## Tests

test/hostile: `TestABacklogThatOtherAuthoritiesOrderedKeepsNobodyOut` printed `Ada's draw was turned away` before the fix. It makes the backlog with a ledger that is down and with restarts, so it measures no time.
authority: `TestABacklogKeepsOutOnlyThoseWithMoreThanAnEqualPart` fails both under the old rule and with no rule.

## Cost

The backlog can pass 65,536 by an equal part for each member, and by the calls that found their signers within that part. For 600 members that are let in one after another, that is at most about 680,000 more.
A row keeps its room in a limiter until its ledger has answered, so seven honest authorities hold at most about 100,000, and only their restarts or a Byzantine authority can go beyond that.
`MaxReservations` bounds it all at 4,096 for each member, as it did before. A member's request still waits at the ledger behind those that were ordered before it. No format has changed.

## The attempt to break it

The first cure, e1e48680, deleted the rule and left the bound to the limiters. By reading, that weakened the promise. Each restart of an authority during a ledger's outage let the same members add a full
limiter again, up to `MaxReservations`. Its figure of 12,288 for an authority was also too low, since a call that squeezes in can take a limiter 1,023 rows past its size, which makes 14,334. So the rule is back, with the exception above.

By test, a caller that hangs up frees no room. By reading, neither does one that times out, and a row that a lock blocks gives its room back but was never counted.
By reading, no backlog can make an instruction too long. An instruction has one block's new requests and at most 16,384 that are asked again, and a checkpoint travels in chunks.
Three mutants of the rule failed the unit tests as they should: with no exception, with no bound, and with one ledger's backlog counted against the other.

A third reader found that the second cure divided by the number of members, and a genesis may list none. The first member to be admitted can call before the council has that amendment, which would have stopped the process.
`TestACouncilWithoutMembersHasNoBacklog` panicked with `integer divide by zero`, and passes now. It was not tried on real processes.
By reading, the count by signer changes exactly where the count by ledger does, also in a restore. It has at most two entries for each member, since only checked requests are counted, and it decides nothing in the state machine.
