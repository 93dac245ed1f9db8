# recovery-motion-does-nothing: a ledger's recovery can be enacted to no effect

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. The lost replicas answer the council after its export.

## Cause

Nothing shuts them out before the plan is made.

## Fix

Not tried.

## Tests

`TestALedgersRecoveryHasEffectThoughItsLostReplicasAnswer` is expected to fail.
