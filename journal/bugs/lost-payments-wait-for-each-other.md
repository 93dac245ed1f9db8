# lost-payments-wait-for-each-other: after a ledger's recovery, two lost transfers each lack the other's money

**This bug is open.**

## How it showed

Random gaps that were played for [advance-overflows-supply](advance-overflows-supply.md) gave the lead. It needs no full supply.
In the gap Ada pays Dee 100, Dee pays it back, Ada pays 80, and Dee spends that. All three are sent again. The last two get no answer, and Dee keeps 20 that are Ada's until either has new money.

## Cause

The first payment repays Dee's advance, which stood in for the third. So the second lacks its money, and the third lacks the second's.

## Fix

None has been tried. The receipts name the payments in order, so the repayment could wait for the last that came before the lock. But they do not name payees, and the money would count twice meanwhile.

## Tests

`TestLostPaymentsThatFundEachOtherAreMadeAgain` is expected to fail.
