# restarted-ledger-blocks-council-recovery: a ledger that had restarted could not be exported for the council's recovery

**This bug is open.**

## How it showed

The ninth hunt lost the council while an issuer's key was revoked, and restarted that ledger. `recover sign` refused its disks.
Once, one replica was stopped for both exports, and `recover plan` refused that disk after the dismissal.

## Cause

A ledger's disk [counts only if a quorum has signed its end](revoked-issuer-blocks-council-recovery.md). A replica signs no head until its keepers have answered since its start, and they are the lost council.

## Fix

Only the advice is corrected. Letting three agreeing disks, or a counterfoil, stand for the head has not been tried.

## Tests

`TestALedgerThatRestartsWithoutTheCouncilSignsItsHead`, which shows the cause alone, is expected to fail.

A fix is in history, at 4f06dfb2: a quorum of the running ledger confirms where the disk ends. It passes its drill and the first script, but has had no whole run and no review, and is not applied.
