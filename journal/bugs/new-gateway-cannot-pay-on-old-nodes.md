# new-gateway-cannot-pay-on-old-nodes: a gateway sent no payment while the ledgers ran 0856bba

Found by the attempt to break [restored-gateway-pays-refused](restored-gateway-pays-refused.md)'s fix, which brought it in.

- **Cause.** The read of a refusal's mark, which those nodes lack, used up the whole timeout.
- **Fix.** Marks are read only from version 3.
- **Cost.** Before that, a replay of a refused payment or of a revocation is not recognised.
- **Test.** `TestANewcomerIsPaidBeforeTheLedgersAreUpgraded`.
