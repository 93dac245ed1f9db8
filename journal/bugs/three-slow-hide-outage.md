# three-slow-hide-outage, fast-clocks-refuse-too-late: late cuts were judged by the wrong witnesses

The tenth hunt's attempt to break the fix of [slow-clock-hides-outage](slow-clock-hides-outage.md) found both, on real processes. The second came with that fix.

**How they showed.** Three authorities came back from an outage with clocks 15 s slow. The log heard of no outage, and 7 of 14 venue trades were rejected as over a mandate.
And three authorities and two replicas of one ledger were an hour fast for some seconds. The log heard of an outage up to 32 cycles ahead, so a trade was refused as `TOO_LATE` ten cycles early.

**Cause.** A cut counted as late by the time of three authorities and two replicas of either ledger. That was too many authorities for the first case, and too few replicas for the second. We had thought that a false outage could only cost time.

**Fix.** It goes by two replicas of each ledger, together with three authorities or a third replica of each.
We first asked for three of each. The same review then showed slow-host-hides-stalled-cuts: with one replica down and one slow, which is within the budget, no outage was told.

**Cost.** If both ledgers are beyond the fault budget with fast clocks, a trade can be refused as too late before its time.

**Tests.** `TestThreeSlowAuthoritiesTellOfTheirOutage`, `TestASlowHostHidesNoLateCut`, `TestFastClocksAloneCallNoCutLate` and `TestCutsThatWaitForAWitnessCountAsAnOutage`.
