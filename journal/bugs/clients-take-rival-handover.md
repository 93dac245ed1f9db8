# clients-take-rival-handover: a client could take a lost council's handover in the place of its recovery

## How it showed

It was what was left of [recovery-rival-handover](recovery-rival-handover.md). Such a client refused the recovery, and needed a new genesis file.

## Cause

The countersignature goes only from node to node, and a client never dropped a handover.

## Fix

At a client, the council's recovery supersedes a rival and all that followed it. Two of ReserveLedger's signers must still hold their seats, so that retired keys cannot undo their retirement.
Both begin the same epoch, so responses now name the recovery in a header. `roster --save` mends a genesis file that has the rival.

Asking for the countersignature would not do. Proofs and genesis files have none, and a new client of an upgraded network must follow the handovers before it can learn that they need one.

## Tests

`TestAClientThatIsShownARivalHandoverStillLearnsTheRecovery`, `TestRetiredReplicasCannotUndoTheirHandoversByARecovery`, `TestAClientThatTookARivalHandoverHearsOfTheRecovery`.
