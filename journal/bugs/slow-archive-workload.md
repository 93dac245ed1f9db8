# slow-archive-workload: a test's set-up passes a day's last cycles singly

The review of 0856bba listed it. The test was wrong, so nothing is restored.

7809021e changed the set-up of `TestReadingOldCyclesFromASlowArchiveHoldsUpNoAcknowledgement`. With a whole day at once every cycle was late, so no failing trade ended and no day was archived.
[A second reader](../runs/13-changed-tests.md) found it as strict, by reading. The set-up was [changed again](no-day-archived.md) later.
