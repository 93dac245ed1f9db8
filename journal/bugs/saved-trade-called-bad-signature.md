# saved-trade-called-bad-signature: a settled trade was called provisional once both parties had new keys

Found by the ninth hunt, at a gateway that lacked the first answer.

- **Cause.** It signed with the new key beside the counterparty's old signature, and believed the refusal.
- **Fix.** It looks the trade up before it says `BAD_SIGNATURE`.
- **Cost.** A read after each such refusal.
- **Test.** `TestAGatewayAfterANewKey`.
