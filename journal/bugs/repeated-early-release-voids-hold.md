# repeated-early-release-voids-hold: the repeat of a release from before its side took the hold off that side

Found by the attempt to break the fixes to 761de822. The fix of [early-release-voids-later-hold](early-release-voids-later-hold.md) left it.

- **Cause.** An instruction's own hold was no later word for a release that named it by reference.
- **Fix.** It is now, and the repeat is `OVERTAKEN`.
- **Cost.** If the call with the instruction was lost and is repeated after the release, a new release is needed.
- **Test.** `TestAReleaseBeforeItsTargetLeavesThatOnesOwnHold`.
