# replayed-stop-goes-ahead: a replayed hold or revocation goes ahead if its note cannot be read

## Record

It is what is left of [replayed-hold-outlives-release](replayed-hold-outlives-release.md) and [replayed-revocation-ends-later-mandate](replayed-revocation-ends-later-mandate.md), was found by reading their fixes, and is open.

- **Cause.** A note may be in a shard that does not answer. A hold or a revocation waits a quarter of the timeout for it. A revocation's note also counts only until the council is recovered, since that may have lost the revocation.
- **Fix.** None was built. The gateway cannot then tell a replay from a new instruction, and to keep back a new one would let trades settle that the firm has stopped.
- **Cost.** The trade is held, or the venue's trades are refused, until the firm says otherwise. The rest of the replay does that, unless the later word was another desk's. No trade settles that should not.
- **Test.** `TestAHoldThatWasOverStaysSoWhileItsNoteCannotBeRead`, expected to fail.

## Fix

[The seal](../103-the-seal.md) ended replays, and the notes are deleted: a restored folder answers `unknown` and signs nothing. The tests are now `TestAFolderThatHasGoneBackOnlyServesReads`, with a hold that found nothing, and `TestAReplayedRevocationEndsNoLaterMandate`.
