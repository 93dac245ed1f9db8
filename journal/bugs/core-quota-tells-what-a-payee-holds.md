# core-quota-tells-what-a-payee-holds: a payer could learn whether an account was empty

A transfer weighed 16 more for each empty account that it paid, so a payer could give one unit and count what was left of its quota. On a full ledger, `TOO_MANY_ACCOUNTS` told the same.

From version 2, both go by whether this payer has paid the account before, which the ledger records and the payer knows. Over time a member can still open no more accounts than before.
Charging every posting 16 would have cut a cycle's single transfers from 8,192 to 2,730, even between regular partners. Charging none would let a member open 65,000 accounts in a cycle.

An account that was paid before may have been emptied, so all transfers stop at three quarters of `MaxAccounts`. A payer who holds a ledger of 2^25 accounts exactly at a limit,
while nothing else changes, can still see its count move. Any limit on that count has this.

ledger: `TestAPayersQuotaDoesNotTellWhatThePayeeHolds`, `TestAFullLedgerDoesNotTellWhatThePayeeHolds`, `TestAPayerIsChargedOnlyOnceForAnAccount`.
