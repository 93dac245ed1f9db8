# core-outage-uses-up-carries: a trade was rejected seconds after an outage

The missed cycles settled back to back, and each counted as a try. From version 2 a late cycle spares what fails in it: see [the design](../58-late-cycles.md).

council: `TestAnOutageUsesUpNoTry` and the others in late_test.go. check: `TestOnlyALateCycleNeedNotCountAsATry`. audit: `TestAHistoryWithAnOutagePasses`, with three planted bugs.

Tests that counted late cycles as tries were changed. The books of `TestManyDaysWithEveryFeature` now foresee which cycles are late. `TestOldDatesAreForgottenAndStillAudited` keeps its trade
carried by five late cycles where it had a carry limit of 6. The governance test waits for a timely cycle, and the hostile book's test, which holds its one cycle open, runs under version 1.
