# restored-gateway-sends-refused-side: after a restore, a refused side was sent beside its replacement

Found by the attempt to break [restored-gateway-pays-refused](restored-gateway-pays-refused.md)'s fix.

- **Cause.** Only payments left a mark. A side with an unknown name cannot be withdrawn, and a read of a ledger before each side would have intake wait for it.
- **Fix.** Once the gateway learns of the amendment, it withdraws each such side. That is at the latest in the call that brings the replacement.
- **Cost.** One pass over the refusals after each amendment and each start.
- **Test.** `TestARefusedSideIsNotSentInAReplay`.
