# replayed-stop-goes-ahead: a replayed hold or revocation goes ahead if its note cannot be read

- **Severity:** wrong answer
- **Who is affected:** Members that restore a gateway's data directory from a backup.
- **What happens:** A resent hold or revocation acts again if the authorities cannot tell the gateway that it was sent before. So does a revocation from before a recovery of the council. No trade settles that should not.
- **What to do:** After resending, check your holds and mandates, and release or renew them.

## Record

It is what is left of [replayed-hold-outlives-release](replayed-hold-outlives-release.md) and [replayed-revocation-ends-later-mandate](replayed-revocation-ends-later-mandate.md), was found by reading their fixes, and is open.

- **Cause.** A note may be in a shard that does not answer. A hold or a revocation waits a quarter of the timeout for it. A revocation's note also counts only until the council is recovered, since that may have lost the revocation.
- **Fix.** None was built. The gateway cannot then tell a replay from a new instruction, and to keep back a new one would let trades settle that the firm has stopped.
- **Cost.** The trade is held, or the venue's trades are refused, until the firm says otherwise. The rest of the replay does that, unless the later word was another desk's. No trade settles that should not.
- **Test.** `TestAHoldThatWasOverStaysSoWhileItsNoteCannotBeRead`, expected to fail.
