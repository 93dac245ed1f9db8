# full-ledger-count-leaks: a ledger at its limit tells whether an account was empty

Open. Listed in the review of 0856bba. No cure has been tried.

This is what [an earlier fix](core-quota-tells-what-a-payee-holds.md) left. A payment to an account that has been emptied raises the count of accounts, and at the limit the next transfer's answer shows that.

`TestALedgerAtItsLimitDoesNotTellWhetherAnAccountWasEmptied` is expected to fail.
