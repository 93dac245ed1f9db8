# hold-by-id-misses-signed-trade: a hold or a cancellation by trade id was confirmed, and the signed trade settled

Found by the review of 761de822. Another instruction with that id had given out the firm's signature.

- **Cause.** Only a target with a reference was checked for such a signature, and a withdrawn side hid it.
- **Fix.** The hold is provisional while any signature may be about. The cancellation vetoes the signed trade, and before version 3 stays provisional.
- **Cost.** None.
- **Test.** `TestAHoldByTradeIDIsNotNotedWhileASignatureIsAbout` and `TestAGatewayAfterANewKey`.
