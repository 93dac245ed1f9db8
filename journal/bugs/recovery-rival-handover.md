# recovery-rival-handover: a lost council's own handover could rival its recovery

## How it showed

By reading, and then in a story. The council is lost while it signs a replacement, or five of its keys are stolen. The operators recover it, which begins the same epoch. Both handovers were valid, and replicas could take different sides.

## Cause

Each epoch had two possible sets of signers, the council and the ledgers, and nobody signed both.

## Fix

From version 3 on, no node acts on the council's handover until a ledger has countersigned it. [The design](../87a-countersigned-handovers.md) says whom that leaves out.

## Cost

A handover takes one more block of a ledger, and one round of its signatures.

## Tests

`TestADismissedCouncilCannotRivalItsRecovery`, `TestAnEpochEndsInExactlyOneWay`, `TestFromTheSwitchOnFiveStolenKeysMoveNoSeat`, `TestNoNodeActsOnAHandoverUntilALedgerHasCountersignedIt`, and model/handover.pml.
