# backlog-counts-as-tries: the cycles of a shrinking backlog used up tries

A review found it by reading, and a test of the council showed it.

**How it showed.** An outage leaves 120 cycles, and each takes 60% of its length to settle. The network catches up after 296 commits, and 109 of them counted as tries. A short trade was rejected among cycles that came back to back.

**Cause.** The score of slowness rose with each commit that followed a cut, and fell with each other. So it filled whenever cycles took more than half their length.

**Fix.** From version 4, the shortest backlog yet clears the score. [Entry 106](../106-outages-by-time.md#a-backlog-that-shrinks-is-not-slow) has the options.

**Tests.** `TestABacklogThatShrinksUsesUpNoTries`, `TestASecondOutageInABacklogIsNotTakenForSlowness` and `TestASlowNetworkSparesAgainSoonAfterItBeginsToCatchUp` failed first. The audit demands the same, and a planted bug shows that it does.
