# end-balances-behind-signed-head: `audit --balances end` listed cash that had been withdrawn

## How it showed

The review of 761de822 found it on running nodes. The one surviving replica had been down during a burn. The audit passed, and the issuer would have minted that cash again.

## Cause

The audit compared only cycles. The council's disk had a signed head that showed the loss, and the salvage left it behind.

## Fix

A salvage writes all the signed heads that its disks hold. The audit lists no last balances if a ledger's part ends before one.

## Tests

`TestNoLastBalancesAreListedFromBehindASignedHead`.
