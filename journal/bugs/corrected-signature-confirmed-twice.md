# corrected-signature-confirmed-twice: a trade with a bad signature was confirmed beside its correction

Found by the seventh hunt. Both references got a sese.025.

- **Cause.** `Find` took any provisional instruction with the saved terms for saved.
- **Fix.** One function, `ownerOf`, gives each saved trade to one instruction, by its terms and the network's record of the match. Every answer uses it. A correction claims the identity before it is signed.
- **Cost.** See [two-confirmations-one-settlement](two-confirmations-one-settlement.md).
- **Test.** `TestGateways/OneReferenceForATrade`.
