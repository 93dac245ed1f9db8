# cancelled-trade-signed-again: a repeat signed a cancelled trade with a new key

Found by the review of 761de822. The counterparty then had it settled.

- **Cause.** A cancellation did not stop an instruction whose outcome was `signed`.
- **Fix.** It does, and in version 3 vetoes the trade.
- **Cost.** None.
- **Test.** `TestAGatewayAfterANewKey`.
