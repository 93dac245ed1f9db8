# slow-clock-hides-outage: with two authorities down, one slow clock cost trades

The eighth hunt left it as a lead, and the ninth showed it on real processes, with a clock 10 s slow.

## How it showed

A ledger's outage got no five votes, and a short trade was rejected without its time to fund. And as the two went down, the cuts stood still for 10 s, so six cycles' venue trades came in one and were over their mandate.

## Cause

Cuts need five clocks, so they went by the slow one. The other four measured outages and service by their own.

## Fix

An authority whose clock is up to five minutes behind most of every group goes by their time. If too few are up for that, each also names all the cycles of an outage that are not cut, so that five agree, and measures a wait for funding by the clock that the cuts need.
We first tried only naming the cycles. The log then heard of the outage, but the right clocks ended the wait at once.

## Cost

Four authorities and three replicas of each ledger whose clocks are all fast can now cut up to five minutes early. A wrong date still needs five authorities.

## Where a slow clock has no majority to follow

That is so with two authorities down and two slow, with a ledger that also has one replica down and one slow, or beyond five minutes. The cuts then stood still, and nobody called that an outage.

Such a cut is now treated as a held one, since rows are saved for an earlier cycle than the one whose time it is. Every authority works out from the pulses that it is late, so the slow ones agree.
We thought of telling only of the one cycle that lasts too long. But every later trade then has less time to fund than the schedule gives it.
The cost is that all cycles are disturbed for as long as the cuts are late. Trades that are over a mandate then wait, and a short one is carried for longer.

A slow authority also no longer gives up holding a cut because faster ones have said it.

## Two leads

A dead node's clock counted for ever, so clocks that were wrong at different times could add up to a witness or a majority. It now counts for ten seconds.

If each ledger has one replica down and one slow, a council that restarts does cut late. It hears the same as one whose clocks are all fast, with two replicas of each ledger, and promise 8 forbids that one to cut.
So the delay stays, until a replica is back. It counts as an outage, and costs no trade.

## Tests

`TestAWaitForFundingGoesByTheClockThatTheCutsWaitFor`, `TestASlowClockFollowsOnlyAMajorityOfEveryGroup` and `TestASlowClockAndTheRightOnesNameOneCycleOfAnOutage`.
For the rest: `TestCutsThatWaitForSlowClocksCountAsAnOutage`, `TestCutsThatWaitForAWitnessCountAsAnOutage`, `TestFastClocksAloneCallNoCutLate`, `TestASlowClockHoldsACutThatFasterOnesHaveSaid` and `TestTheClocksOfDeadNodesWitnessNothing`.
The first case's script timed its steps by cuts that are 10 s late. A copy that goes by the true cut-offs passes, and nobody else has read it.

This file also covers the ninth hunt's stalled-cuts-reject-venue-trades and slow-clock-shortens-wait.
