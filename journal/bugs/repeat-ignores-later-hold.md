# repeat-ignores-later-hold: a provisional side was sent again without its hold

Found by the attempt to break [the gateway's new order](../85-gateway-truth.md). It settled.

- **Cause.** Only an unsent instruction took a hold.
- **Fix.** A repeat of a side carries a hold that is the last word. A whole trade is then only looked for.
- **Cost.** A repeat of an open row reads its changes.
- **Test.** `TestASideIsSentAgainWithTheHoldThatHasComeSince`.
