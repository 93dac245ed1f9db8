# api-backlog-keeps-every-member-out: a backlog that other authorities had ordered kept every member's requests out

## How it showed

In the attempt to break [api-requests-crowd-out-batches](api-requests-crowd-out-batches.md), two Byzantine authorities kept more than 65,536 of a league's requests open for about 40 s.
On real processes, with that many open for one ledger, an honest authority whose limiters were empty answered `RETRY_LATER` to a member's one draw, and to the call of a member with nothing open.
Neither got a place in any line, and every honest authority would have said the same for as long as the backlog was kept up. That breaks promise 19. No answer was wrong.

## Cause

`Reserve` refused every call for a ledger that more than 65,536 requests awaited (`maxOpenRequests`), whoever had made them and whichever authority had ordered them.

## Fix

That rule is gone, and so is the count that the council kept for it. The limiters already bound what an authority lets pile up, since a row keeps its room until its ledger has answered, even if its caller has hung up.
A request that a lock blocks gives its room back, but the old rule did not count those either. `MaxReservations` bounds them, and bounds what a Byzantine authority or a restart can add.

## Tests

test/hostile: `TestABacklogThatOtherAuthoritiesOrderedKeepsNobodyOut` printed `Ada's draw was turned away` before the fix. It makes the backlog with a ledger that is down and with restarts, so it measures no time.
`TestHangingUpFreesNoQuota` and `TestALeaguesRequestsLeaveRoomInTheLogForBatches` show the bound that is left. `TestOneLedgersBacklogDoesNotCountAgainstTheOther` tested only the rule that is gone, and went with it.

## Cost

Each honest authority can add up to 12,288 requests to a ledger's backlog, however long that is already. Seven can have 86,016 open together, as they could before if the calls came at once.
An authority that restarts while a ledger is down can add as many again. A member's request still waits at the ledger behind those that were ordered before it. No format has changed.

## The attempt to break it

Nobody else has tried yet.
