# earlier-deposit-unlisted: a recovery's deposit was never listed as owed

## How it showed

The tenth hunt recovered a ledger, after the switch, from an export of version 2. No payment was lost after the switch. The audit listed nothing as not repaid, and after a second recovery the deposit's `recovery-` burn got `SHORTFALL`.

## Cause

Deposits were kept as advances only if the replay named a payment.

## Fix

A replay that has the switch names one tag that stands for nothing. A ledger that was lost before version 3 must be recovered by the earlier rules, which keep no advances. That is [what is left](recovery-deposit-counts-twice.md) of an earlier bug.

## Cost

Twelve bytes in such a replay, and the ledger then looks for rings as after any loss of payments. It was not timed.

## Tests

`TestADepositIsOwedThoughNoPaymentWasLostAfterTheSwitch`.
