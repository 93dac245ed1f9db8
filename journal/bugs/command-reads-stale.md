# command-reads-stale: `positions` left out a deposit that `mint` had just confirmed

**Found by.** The review of 0856bba.

**How it showed.** Two replicas were 200 ms from the others.

**Cause.** `mint` ended on two replicas' word, and `positions` believed any two.

**Fix.** `mint` waits for three, and `positions` first learns how far three have come, or says that it could not. `reserve`, `draw` and `release` wait for five authorities. A list of reservations can then lag only if an authority lies.

**Cost.** One more round trip in each. With two replicas down, `positions` waits for half its timeout.

**Tests.** `TestACommandReportsAPaymentOnlyOnceThreeReplicasShowIt`, `TestARequestIsAwaitedAtFiveAuthorities` and `TestACheckThatCouldNotBeMadeIsSaid`.
