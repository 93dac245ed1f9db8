# replayed-mandate-undoes-revocation: after a restore, a mandate that was approved again revived a venue

Found by the eleventh hunt. Another desk had revoked it.

- **Cause.** A mandate left nothing by which a restored folder could know it. A revocation had a mark on the cash ledger, but went without if that took over 2 s.
- **Fix.** Both have a note at the council, under a date that is never forgotten. A mandate's is left before it is signed. One that is replayed yields to all that the folder does not know of: it is `saved` if the same limits are in force, and otherwise `OVERTAKEN`. A revocation no longer asks a ledger.
- **Cost.** A read and a note for each, which is kept for good. Either is `unknown` until its note is taken, though a revocation acts at once. That waits up to a quarter of the timeout for its read, and not 2 s. It was not timed.
- **Tests.** `TestReplays/MandatesThatWereOverStaySo`. `TestAReplayedRevocationEndsNoLaterMandate` had wanted a replayed mandate to be given again, and then ended. It now wants it refused, and no mandate in force.
