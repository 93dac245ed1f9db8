# console-p99-omits-untimed: the p99 left out the slowest cycles

Found by the review of 68e3ceba, in a browser. While the console's authority was down, an old cycle's figures also stood beside a newer cycle's number.

- **Cause.** An authority does not time a cycle during its own trouble, and the page ranked only those that it had timed. The headline is all the nodes' word, and the figures one authority's.
- **Fix.** A percentile allows for untimed cycles having taken any time, so it may be a range or "at least". The plot marks and counts them. The figures name their cycle, and go when the authority is behind the headline.
- **Tests.** `TestFinalityAllowsForCyclesThatWereNotTimed`, `TestTheHeadlineHasNoFiguresOfAnOlderCycle`.
