# deaf-worker-hides-outage: a worker that could not hear its council process still said that it served

The tenth hunt left it as a lead. A test of the router confirms it. It was not run on real processes.

**How it showed.** The way from a council process to its worker is cut, and the way back is not. The worker's reports arrive, so it keeps its shards, but it gets no block and answers no row. With three such authorities nothing is acknowledged.
The log heard of no outage until the links were closed, after 10 s, so venues' trades could pile up in one cycle and be rejected as over a mandate.

**Cause.** A worker asked only whether it heard the [other authorities' holders](cut-workers-go-unnoticed.md).

**Fix.** It serves no shard while it does not hear its own council process.

**Cost.** One more look at a link in each beat, which was not timed. No format changed.

**Test.** `TestAWorkerServesNoShardWhileItCannotHearItsCouncilProcess`.
