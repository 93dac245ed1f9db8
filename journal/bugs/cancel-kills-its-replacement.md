# cancel-kills-its-replacement: a cancellation by trade id ended the corrected side

Found by the attempt to break [the gateway's new order](../85-gateway-truth.md). The wrong side had come another way, and stayed live. 14f259a1 brought it.

- **Cause.** A trade id with no earlier instruction meant the next one.
- **Fix.** Only a hold reaches ahead.
- **Cost.** None.
- **Test.** `TestACancellationByTradeIDSparesWhatComesLater`.
