# recovery-resends-side-without-hold: after a recovery a side was sent again without its hold

Found by the attempt to break [the gateway's new order](../85-gateway-truth.md). It settled before the hold could follow.

- **Cause.** That of [repeat-ignores-later-hold](repeat-ignores-later-hold.md).
- **Fix.** The same.
- **Cost.** The same.
- **Test.** The same, which has no recovery.
