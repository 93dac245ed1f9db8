# recovery-shows-all-books: an issuer sees the other ledger's books in a recovery

Open. Listed in the review of 0856bba. No cure has been tried.

`recover sign` works the plan out again, since a planner could cheat. That takes every trade and both ledgers' histories, against promise 15.

The cure is to check one ledger's part against signed heads and receipts alone.

`TestAnIssuerChecksItsPlanWithoutTheOtherLedgersBooks` is expected to fail.
