# Tests changed for countersigned handovers

- `TestADismissedCouncilCannotRivalItsRecovery` is no longer expected to fail. It now also demands that the rival is refused, that no ledger countersigns it, and that the recovery takes effect.
- These fixtures add a ledger's countersignatures, and no assertion changed: the cast's `Succeed`, the story's `HandOver`, the small simulation's `learn`, the SDK's `handover` and `handoverAfter`,
  and the handovers made by hand in the council's `roster_test.go`, the ledger's `issuer_test.go` and the replica's `enquiry_test.go`.
- The independent checker reads the mark, and verifies the countersignatures as well.

A second reader found all as strict. The ledger's test of a retired issuer countersigns its stale handover, so that is still refused for the issuer's key alone.
