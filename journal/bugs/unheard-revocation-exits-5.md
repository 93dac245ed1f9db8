# unheard-revocation-exits-5: the runbook named the wrong exit code

The attempt to break the fix of [revoked-issuer-mints-after-cut](revoked-issuer-mints-after-cut.md) found it.

If the ledger is out of reach, the fifth approval of a revocation exits with 5. The runbook said to stop that ledger on exit code 4, so an operator who followed it left the thief's key in use.
The code was right, since the approval had been saved. Commit 4f242f38 corrects the runbook. No test reads that sentence.
