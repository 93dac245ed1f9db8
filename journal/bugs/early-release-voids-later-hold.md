# early-release-voids-later-hold: a release from before its side took the hold off that side

Found by the attempt to break the fixes to 761de822. The fix of [unrecorded-side-outlives-cancel](unrecorded-side-outlives-cancel.md) brought it in.

- **Cause.** Every waiting word was applied to a new instruction, whose own hold is the later word.
- **Fix.** Only holds and cancellations are.
- **Cost.** None.
- **Test.** `TestAReleaseBeforeItsTargetLeavesThatOnesOwnHold`.
