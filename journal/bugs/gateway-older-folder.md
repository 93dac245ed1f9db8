# gateway-older-folder: a restored gateway took sent instructions for unsent

Found by reading 0856bba. A transfer awaited approval when the folder was copied. It was paid, the copy was restored, and it was called declined.

- **Cause.** The folder's word was believed. A first fix asked only about sides and trades from before the start. That also missed an instruction which the copy lacked, and which a retry made anew.
- **Fix.** No folder is believed. To decline or cancel stops an instruction, and only the network's answer ends it. A side is withdrawn. The id of a transfer or a request is used up by a void one, which can only be refused. A whole trade and a mandate are looked for, and so is what a hold takes for unsent. [One case](restored-gateway-cancels-signed-trade.md) is open.
- **Cost.** Those calls say `unknown` while the network is away, though they hold at the gateway. A bar is a row of the member's quota. To hold a transfer, or to decline one whose id is used, is confirmed only by ledgers of this release.
- **Test.** `TestGateways/AnOlderFolderAndOtherKinds`, `TestAnOlderFolderDeclinesNoTransferThatMayBeSent`, `TestAGatewayKeepsToTheFirmsIntent`.
