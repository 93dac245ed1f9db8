# decline-defeats-revocation: a declined mandate overtook an unanswered revocation

Found by the attempt to break the fixes to 761de822. The fix of [restored-gateway-cancels-signed-trade](restored-gateway-cancels-signed-trade.md) brought it in.

- **Cause.** The decline gave the live mandate again under the next number, and that passed for a later mandate.
- **Fix.** Authorities say which earlier mandate the last only restates, and give the age of that. A repeated revocation goes past a restatement.
- **Cost.** If five authorities are restarted in between, the repeat is still told that it was overtaken.
- **Test.** `TestScripts/repeats` and `TestARevocationFromAnOutageSparesOnlyAnotherDesksLaterMandate`.
