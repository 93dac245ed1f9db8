# lost-payments-wait-for-each-other: after a ledger's recovery, two lost transfers each lack the other's money

## How it showed

Random gaps that were played for [advance-overflows-supply](advance-overflows-supply.md) gave the lead. It needs no full supply.
In the gap Ada pays Dee 100, Dee pays it back, Ada pays 80, and Dee spends that. All three are sent again. The last two get no answer, and Dee keeps 20 that are Ada's until either has new money.

## Cause

The first payment repays Dee's advance, which stood in for the third. So the second lacks its money, and the third lacks the second's.
It needs no advance either: a replay takes all the cycles first, so a payment may come back to an account that has spent what it then held.

## Fix

A replica remembers the lost payments that it has lately had to put off, and looks among them for a *ring*: transfers that leave no account short when all are made. It submits those as one entry.
The ledger checks that for itself. It bridges what the payers lack on the way, makes them all, and takes the bridges back in the same step. So no statement is overdrawn, and no money outlasts the entry.

| other option, not built | why not |
| --- | --- |
| Put off the repayment of an advance | Rings form without advances too. |
| Advance whatever a lost payment lacks | A payer could spend its money anew, and have the issuer pay. A payment's tag has only four bytes of its terms, so it could also find a larger payment with that tag. |
| Keep those that are put off in the ledger's state | It needs a second queue, in snapshots and the audit, which a payer could hold for good. |

## Cost

After a recovery that has lost payments, each members' entry is parsed twice. While any is put off, a replica searches up to 1,024 of them once a second.

## Tests

`TestLostPaymentsThatFundEachOtherAreMadeAgain`, `TestNothingIsBridgedButARing`, `TestDrillLostPaymentsToAndFroAreMadeAgain`.
`TestAllThatIsLostCanBeMadeAgainInAnyOrder` plays random gaps. In 400 of them, 331 rings were made, and all the books came back.
