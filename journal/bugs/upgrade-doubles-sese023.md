# upgrade-doubles-sese023: one message made a side before the upgrade and another after

Found by the attempt to break [the gateway's new order](../85-gateway-truth.md). Its `TxId` was not ASCII, and its encoding was declared wrongly. 14f259a1 brought it.

- **Cause.** The two releases read different references.
- **Fix.** If the folder has the reference as it was declared, that reading holds.
- **Cost.** Such a message is read twice.
- **Test.** `TestGateways/MessagesTellThePresent`.
