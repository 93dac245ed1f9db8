# revocation-ends-equal-later-mandate: a repeated revocation ended a later mandate with the same limits

Found by the attempt to break the fixes to 761de822. The fix of [decline-defeats-revocation](decline-defeats-revocation.md) brought back this much of [outage-revocation-ends-later-mandate](outage-revocation-ends-later-mandate.md).

- **Cause.** Such a mandate had the same bytes as the restatement that a gateway's decline signed.
- **Fix.** A decline signs a skip, which uses up a number and can give no authority. The log counts the skips since each mandate. So promise Q2 is whole again: one caller has no mandate signed.
- **Cost.** Before version 3 a decline cannot bar a mandate while another is live. Its result says so, as for a whole trade.
- **Test.** `TestARevocationFromAnOutageSparesALaterMandateWithTheSameLimits`, `TestASkipLeavesAMandateAsItIs`, `TestScripts/repeats`. The last used to want an equal mandate passed over.
