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

## What is still open

With two authorities down and two slow, or a ledger that also has one replica down and one slow, an authority that starts slow has no majority to follow. Nor does one follow by over five minutes. The cuts then stand still once, for as long as the clocks are slow, and nobody calls that an outage. Nor is a cut then held for one.
The slow ones could take three others' word for that. Nobody has tried it. `TestCutsThatWaitForSlowClocksCountAsAnOutage` is expected to fail.

## Tests

`TestAWaitForFundingGoesByTheClockThatTheCutsWaitFor`, `TestASlowClockFollowsOnlyAMajorityOfEveryGroup` and `TestASlowClockAndTheRightOnesNameOneCycleOfAnOutage`.
The first case's script timed its steps by cuts that are 10 s late. A copy that goes by the true cut-offs passes, and nobody else has read it.

This file also covers the ninth hunt's stalled-cuts-reject-venue-trades and slow-clock-shortens-wait.
