# returning-group-leaves-untold-gap: a group that came back during its recovery confirmed writes, and no gap was stated

**This bug is open in part.**

## How it showed

The eighth hunt suspected it, and the ninth showed it on running nodes. A ledger that was shut out, or a council that was dismissed, came back after the last approval and confirmed a write.
The recovery left that out, `roster` and the audit showed no gap, and `may-destroy` gave up the only disks that had it.

## Cause

Nothing stopped such a group from serving. `recover order` did not look at the signed heads again, and `may-destroy` went by the plan's word.

## Fix

- From version 3, keepers [tell a group that it is given up](../97-notices.md), and it then confirms nothing. A ledger that has heard of its shut-out or its replacement takes no transaction at all.
- `recover order` refuses a plan that is behind a kept head.
- `may-destroy disk` says no of a log that goes beyond what a recovery kept.

A group that hears neither its keepers nor an operator cannot know, and promise 9 has it serve. So no fix is possible there. Each member that it has confirmed is told by its counterfoil.

## Cost

One byte in a keeper's answer.

## Tests

`TestAGroupThatIsGivenUpConfirmsNothing`, `TestReplicasThatAreThoughtLostTakeNoPayment`, `TestADiskThatGoesBeyondARecoveryHasAGap`, `TestDrillAHalfDismissalAndAnOvertakenPlanAreTold`. `TestAGroupThatIsGivenUpConfirmsNothingOutOfReach` is expected to fail.
