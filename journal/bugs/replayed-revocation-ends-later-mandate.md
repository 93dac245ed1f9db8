# replayed-revocation-ends-later-mandate: after a restore, a revocation that was sent again ended a later mandate

A lead of the ninth hunt.

- **Cause.** The folder had forgotten its reference, and a revocation has none in the council's log.
- **Fix.** A saved revocation leaves [a mark on the cash ledger](restored-gateway-pays-refused.md). One that finds its own mark and a live mandate is `OVERTAKEN`.
- **Cost.** A read before each revocation and a void transfer after it. A revocation must never need a ledger, so each gets at most 2 s, and without them it goes ahead.
- **Since.** [A note at the council](replayed-mandate-undoes-revocation.md) has replaced that mark.
- **Test.** `TestAReplayedRevocationEndsNoLaterMandate`.
