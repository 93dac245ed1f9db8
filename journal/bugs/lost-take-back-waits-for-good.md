# lost-take-back-waits-for-good: a lost `recovery-` burn could not be made again

## How it showed

The tenth hunt suspected it by reading, and a test showed it. A ledger is lost a second time, with the issuer's burn of an advance and a payment that repaid the rest.
If the payment is sent again first, it repays the burn's share too. The burn then gets `QUOTA_SPENT` for good.

It needed only one recovery if a plain burn's id happened to begin with `recovery-`. That got no answer either, so the member kept what it had withdrawn.

## Cause

Every such burn was [held against what is owed](advance-taken-back-twice.md) at the time, though a lost one had passed that test already, or had never been put to it.

## Fix

A lost burn of an advance takes what is still owed, and is applied. Its statement has the whole burn, after a deposit `recovery-returned` of the rest.
One that was made while the ledger kept no account of advances has another tag in its receipt, and is made again as a plain burn. The audit books both for itself.

## Cost

One more look-up for each `recovery-` burn. It was not timed.

## Tests

`TestALostBurnTakesBackOnlyWhatALostPaymentHasNotRepaid`, `TestALostBurnFromBeforeAnyAdvanceIsAPlainOneWhateverItsID`.
