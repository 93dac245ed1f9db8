# old-ledgers-leave-payment-unknown: on ledgers of 0856bba, a transfer's hold stayed unknown

Found by the attempt to break [the gateway's new order](../85-gateway-truth.md). So did a paid transfer that was then cancelled. 14f259a1 brought it.

- **Cause.** Those ledgers have no read by id.
- **Fix.** Before version 3, a ledger that lacks it is asked by sending the transfer under its used id. For a hold the folder's word then stands, as it did.
- **Cost.** A third of the timeout for each such call.
- **Test.** `TestATransferCanBeHeldBeforeTheLedgersAreUpgraded`.
