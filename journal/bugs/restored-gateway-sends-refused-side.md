# restored-gateway-sends-refused-side: after a restore, a refused side was sent beside its replacement

Found by the attempt to break [restored-gateway-pays-refused](restored-gateway-pays-refused.md)'s fix.

- **Cause.** Only payments left a mark. A side with an unknown name cannot be withdrawn, and a read of a ledger before each side would have intake wait for it.
- **Fix.** The refusal [leaves a note](replay-of-what-left-no-trace.md). The first fix withdrew each such side, which [blocked its correction](barred-side-blocks-its-correction.md).
- **Cost.** One read for a call with a name that the genesis lacks.
- **Test.** `TestARefusedSideIsNotSentInAReplay`.
