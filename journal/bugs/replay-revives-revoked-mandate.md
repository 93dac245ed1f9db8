# replay-revives-revoked-mandate: a replay gave a mandate again, and not its revocation

Found by the attempt to break [replayed-revocation-ends-later-mandate](replayed-revocation-ends-later-mandate.md)'s fix, which brought it in.

- **Cause.** A revocation that found its own mark spared any live mandate.
- **Fix.** It spares only one that no instruction in the folder has given.
- **Cost.** None.
- **Test.** `TestAReplayedRevocationEndsNoLaterMandate`.
