# recovery-motion-does-nothing: a ledger's recovery could be enacted to no effect

## How it showed

The review of 0856bba found it by reading. The lost replicas answered the council after its export.

## Cause

Nothing shut them out before the plan was made.

## Fix

From version 3, a motion `shut-out` comes first. The council then takes no receipt from that ledger, so no later plan can be overtaken. `let-in` undoes it, and so it needs no rehearsal.

Heeding a plan that lacks a receipt would not be safe: the new replicas would not be bound by that receipt, and the issuer has not signed for what it may take to fund it. Operators who leave out the first motion are as they were.

It costs one more cut.

## Tests

`TestALedgersRecoveryHasEffectThoughItsLostReplicasAnswer`, `TestALedgerThatIsLetInAgainGoesOn`.
