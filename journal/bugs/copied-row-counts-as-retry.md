# copied-row-counts-as-retry: a Byzantine authority could spend a member's retries with copies of its sides

It was what was left of [others-spend-allowances](others-spend-allowances.md), and stood under "Not promised" in 0856bba.

- **How it showed.** A copy was ordered first, and the original then counted as its sender's retry. That held for a withdrawal, for a side of a trade that was saved already, and for one of two sides that went through the same authority. The caveat about cancellations had outlived its bug.
- **Cause.** Sides were excused by their positions, which those lack or share.
- **Fix.** Every row of one party is excused as a modification is: once, if another authority's batch has just given that very row its effect.
- **Cost.** The first retry of a side has the authority read the other authorities' batches that were ordered meanwhile, as that of a hold did. Each row then takes a seeded hash, and not a digest. A whole trade can be excused beside the two sides that have saved it. It was not timed.
- **Test.** `TestNoCopyOfAOneSidedRowMakesARetry`.
