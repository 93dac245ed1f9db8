# recovery-motion-does-nothing: a ledger's recovery could be enacted to no effect

- **Severity:** delay
- **Who is affected:** Operators that recover a ledger without first passing `shut-out`.
- **What happens:** If the lost replicas answer just as the fifth operator approves, the recovery has no effect, and needs new keys. Nothing is lost.
- **What to do:** Pass `shut-out` first.

## How it showed

The review of 0856bba found it by reading. The lost replicas answered the council after its export.

## Cause

Nothing shut them out before the plan was made.

## Fix

From version 3, a motion `shut-out` comes first. The council then takes no receipt from that ledger, so no later plan can be overtaken. `let-in` undoes it, and so it needs no rehearsal.

Heeding a plan that lacks a receipt would not be safe: the new replicas would not be bound by that receipt, and the issuer has not signed for what it may take to fund it.

Without that motion, each approval is refused once the plan is overtaken, so its keys can be used again. From the fifth approval on, the council takes no receipt.
A receipt can still be ordered between the fifth operator's check and its ballot. `motion show` then says that the recovery has no effect. **That much is open.** The motion cannot be made void, since every shard enacts motions too, and shards read no receipts. To require `shut-out` would stop 0856bba's commands from recovering a ledger.

| other cure, not built | why not |
| --- | --- |
| Let a new plan use the same keys | 0856bba's SDK checks each amendment, and would stop at one that uses a key twice. |
| Take no receipt from the third approval on | A motion that is given up half way, because the ledger has come back, would stop settlement until it lapsed. Three approvals at once would still race. |
| Have today's commands refuse without `shut-out` | A script that follows 0856bba's runbook would stop on the worst day, to be spared a race that loses nothing. |
| Have `motion approve` vote for `shut-out` too | It would sign what the operator has not asked for, and the fifth would wait for a cut. An overtaken plan would leave a running ledger shut out. |

`shut-out` costs one more cut.

## Tests

`TestALedgersRecoveryHasEffectThoughItsLostReplicasAnswer`, `TestALedgerThatIsLetInAgainGoesOn`, `TestNoReceiptOvertakesARecoveryThatHasFiveApprovals`. `TestARecoveryThatIsOvertakenUsesUpNoKeys` is expected to fail.
