# own-release-voids-next-hold: after an unanswered hold, a handle's own release made its next hold do nothing

Found by the review of 761de822. It is [hold-after-own-release-refused](hold-after-own-release-refused.md) in the SDK.

- **Cause.** The handle kept the version of the first hold.
- **Fix.** A new edit of a trade ends the handle's memory of its other edits. A new mandate or revocation does the same for its venue.
- **Cost.** None.
- **Test.** `TestAHoldAfterTheHandlesOwnReleaseIsNoRepeat`.
