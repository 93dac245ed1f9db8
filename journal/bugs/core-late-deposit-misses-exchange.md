# core-late-deposit-misses-exchange: a deposit before the cut-off did not count for an exchange by age

## How it showed

Bob could deliver to Ada or, by a newer trade of the same quantity, to Cyd, who had sold those bonds on. Cyd deposited enough to do without Bob's, and was answered before the cut-off.
The council had heard of that neither from the balance check nor from closing balances. The first attempt committed with the newer trade settled and the older left out, although that exchange alone left nobody short.
That breaks promises 8 and 11. In a last cycle the older trade would have been rejected. An urgent mark (H5) could lose its place in the same way, and the cycle's bound on value could be too low.

Closing balances are missing if they are late, if more than 4,096 accounts have changed, or if a block comes after them.

## Cause

A first attempt was aborted for a late deposit only in the accounts that netting called wanting. Those are enough to show that nothing left out fits on its own.
But an exchange also needs the accounts that lose a credit by it, and those need never have been short.

## Fix

If a first attempt leaves anything out, the council watches every account whose forecast is below its gross outflow. More money in any other makes no difference to netting.
Each ledger's accounts are judged once, when its reply to the lock is complete. So money that comes after the lock, while the other ledger has yet to reply, no longer costs an attempt.

## Tests

council: `TestALateDepositThatAllowsAnExchangeCounts` found the older trade carried. `TestMoneyThatCannotCountCostsNoAttempt` holds the fix to the accounts and the time that matter.

## Cost

A cycle that leaves something out takes a second attempt more often: whenever such an account gains what the forecast lacks. That includes a transfer after the cut-off, if the lock comes later than the ledger's pause of 500 ms, or if settlement is behind.
Such a first attempt also looks up each account with an outflow twice more. Neither was measured. An old log would be replayed differently, which disk format 18 prevents. No signed bytes have another form.

## The attempt to break it

Nobody else has tried yet.
