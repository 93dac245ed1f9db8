# feed-waits-by-own-clock: a feed waited for cycles that had settled

**Found by.** The review of 0856bba, by reading.

**How it showed.** On a host whose clock was behind, a list stopped at the first cycle that was not due by that clock.

**Cause.** A feed sleeps until a cycle's cut-off.

**Fix.** It does not sleep for a cycle that its reader has seen committed.

**Cost.** None.

**Tests.** `TestAFeedDoesNotWaitByItsOwnClockForCyclesThatItHasSeenCommitted`.
