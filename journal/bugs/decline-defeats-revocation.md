# decline-defeats-revocation: a declined mandate overtook an unanswered revocation

Found by the attempt to break the fixes to 761de822. The fix of [restored-gateway-cancels-signed-trade](restored-gateway-cancels-signed-trade.md) brought it in.

- **Cause.** The decline gave the live mandate again under the next number, and that passed for a later mandate.
- **Fix.** The decline [skips the number](revocation-ends-equal-later-mandate.md), and a repeated revocation goes past a skip.
- **Cost.** None.
- **Test.** `TestARevocationFromAnOutageSparesOnlyAnotherDesksLaterMandate`.
