# slow-clock-hides-outage: with two authorities down, one slow clock cost trades

The eighth hunt left it as a lead, and the ninth showed it on real processes, with a clock 10 s slow.

## How it showed

A ledger's outage got no five votes, and a short trade was rejected without its time to fund. And as the two went down, the cuts stood still for 10 s, so six cycles' venue trades came in one and were over their mandate.

## Cause

Cuts need five clocks, so they went by the slow one. The other four measured outages and service by their own.

## Fix

A cut that waits for a slow clock is treated as a held one, since rows are saved for an earlier cycle than the one whose time it is. Every authority works out from the pulses that it is late, so the slow ones agree.
Each also names all the cycles of an outage that are not cut, and measures a wait for funding by the clock that the cuts needed. A slow one does not give up holding a cut because faster ones have said it.

| tried or weighed | verdict |
| --- | --- |
| Only name the cycles | The log heard of the outage, but the right clocks ended the wait at once. |
| A slow clock follows most of every group, by up to five minutes (95ce3496) | Undone. It needed a majority, so two slow clocks still cost trades. And four fast authorities could cut early with the ledgers, where it had taken five. |
| Tell only of the one cycle that lasts too long | Every later trade would have less time to fund than the schedule gives it. |

## Cost

While two authorities are down and a third is over 2 s slow, the cuts are late by as much, and every cycle is disturbed. Trades that are over a mandate then wait for room.
A short trade is carried for longer. With a new one in every cycle, and a clock 5 s slow in cycles of 2 s, every second cycle was final a cycle later still, and a few up to three.

## Two leads

A dead node's clock counted for ever, so clocks that were wrong at different times could add up to a witness. It now counts for ten seconds.

If each ledger has one replica down and one slow, a council that restarts does cut late. It hears the same as one whose clocks are all fast, with two replicas of each ledger, and promise 8 forbids that one to cut.
So the delay stays, until a replica is back. It counts as an outage, and costs no trade.

## Tests

`TestAWaitForFundingGoesByTheClockThatTheCutsWaitFor`, `TestNoClockFollowsFasterOnes` and `TestASlowClockAndTheRightOnesNameOneCycleOfAnOutage`.
For the rest: `TestCutsThatWaitForSlowClocksCountAsAnOutage`, `TestCutsThatWaitForAWitnessCountAsAnOutage`, `TestFastClocksAloneCallNoCutLate`, `TestASlowClockHoldsACutThatFasterOnesHaveSaid` and `TestTheClockOfADeadNodeWitnessesNothing`.

This file also covers the ninth hunt's stalled-cuts-reject-venue-trades and slow-clock-shortens-wait.
