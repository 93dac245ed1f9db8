# dead-key-gateway-says-serving: a gateway with a replaced key was healthy, and repeated a void signature

Found by the seventh hunt. Every call got `BAD_PASS`.

- **Cause.** The probe needed no key, and a signature was stored for good.
- **Fix.** The probe also reads a cycle with the firm's key. A repeat signs again.
- **Cost.** One more read in each probe.
- **Test.** `TestAGatewayAfterANewKey`.
