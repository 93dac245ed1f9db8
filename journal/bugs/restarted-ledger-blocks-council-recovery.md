# restarted-ledger-blocks-council-recovery: a ledger that had restarted could not be exported for the council's recovery

## How it showed

The ninth hunt lost the council while an issuer's key was revoked, and restarted that ledger. `recover sign` refused its disks.
Once, one replica was stopped for both exports, and `recover plan` refused that disk after the dismissal.

## Cause

A ledger's disk [counted only if a quorum had signed its end](revoked-issuer-blocks-council-recovery.md). A replica signs no head until its keepers have answered since its start, and they are the lost council.

## Fix

The planner, and each signer for itself, asks the running ledger whether it has that end. A quorum must say so. The call needs no key, and tells nothing to one who lacks the hash. It reads one record, at most 500 times a second.

| other option, not built | why not |
| --- | --- |
| Sign heads without keepers | A fork's heads would stop the true disks. |
| Three disks that agree | The signers would have only the exporter's word for that, and the ledger would stand still. |
| A counterfoil | It names a block, so every block since the last signed head would have to be there still. |

## Tests

`TestDrillTheCouncilIsRecoveredWithTheDiskOfARestartedLedger`, `TestOnlyTheLostGroupsHistoryMayBeOneNodesWord`.
The drill replaces an expected failure that asked for a head without keepers.
