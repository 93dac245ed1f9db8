# recovery-shows-all-books: an issuer saw the other ledger's books in a recovery

## How it showed

The review of 0856bba found it by reading. It was against promise 15.

## Cause

`recover sign` works the plan out again, since a planner could cheat. That took every trade and both ledgers' histories.

## Fix

The planner copies the ledger's signed receipts from the council's history, with the instructions that are to be replayed, into a file beside the plan. The issuer restores its own history, holds it against those receipts, and works the plan out from the rest.
A receipt has the digest of each step, so it vouches for its instruction. A plan that leaves out the last receipts has no effect at the council.

## Tests

`TestAnIssuerChecksItsPlanWithoutTheOtherLedgersBooks`.
