# upgraded-release-beats-hold: a release by 0856bba overtook a later hold

Found by the attempt to break [the gateway's new order](../85-gateway-truth.md). It arrived after the upgrade, and the hold was `OVERTAKEN`.

- **Cause.** That release noted no try, so its version was taken for another desk's.
- **Fix.** A hold goes past a version that an earlier release with no try has named.
- **Cost.** It then also goes past another desk's release of that version.
- **Test.** `TestGateways/ChangesKeepTheirOrder`.
