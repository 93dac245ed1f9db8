# page-denies-on-bad-pass: the page denied a settled instruction while the firm's key was refused

Found by the review of 761de822. The key had been replaced.

- **Cause.** It took every refusal of `Find` for an unknown reference.
- **Fix.** It goes by the reason, and shows any other.
- **Cost.** None.
- **Test.** `TestAGatewayAfterANewKey/ThePage`.
