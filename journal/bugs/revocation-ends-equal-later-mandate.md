# revocation-ends-equal-later-mandate: a repeated revocation ends a later mandate with the same limits

Found by the attempt to break the fixes to 761de822. It is open. The fix of [decline-defeats-revocation](decline-defeats-revocation.md) brought back this much of [outage-revocation-ends-later-mandate](outage-revocation-ends-later-mandate.md).

- **Cause.** Such a mandate has the same bytes as the restatement that a gateway's decline signs.
- **Fix.** None yet. A restatement needs a signed mark of its own, which is a new format.
- **Cost.** The venue's trades are refused until the mandate is given again.
- **Test.** `TestARevocationFromAnOutageSparesALaterMandateWithTheSameLimits`, expected to fail.
