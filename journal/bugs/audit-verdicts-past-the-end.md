# audit-verdicts-past-the-end: a history passed in which one ledger committed a cycle and the other aborted it

## How it showed

Five authorities' node keys certified a commit to one ledger and an abort to the other, and signed a head of the council's audit log from before either. The bonds had moved and the cash had not.
Both certificates were in the export, and the audit printed `PASSED`, with two instructions "not recomputed". So it did with a commit of a proposal that the other ledger had refused to lock.

## Cause

Only the audit of the council compared the two ledgers' certificates, and those who forge one also choose where the council's audit log ends.

## Fix

Each ledger's audit lists its verdicts on proposals, and notes which it refused to lock. One list must be the beginning of the other, and no commit may be of a proposal that the other ledger refused.

## Tests

audit: `TestLedgersThatWereGivenDifferentVerdictsAreFoundPastTheCouncilsEnd` and `TestACommitThatALedgerHadRefusedIsFoundPastTheCouncilsEnd` printed `PASSED: the history is sound`.
`TestOneLedgerMayHaveAVerdictThatTheOtherHasYetToTake` is the honest case beside them.

## Cost

The audit keeps about 250 more bytes for each attempt.

## The attempt to break it

By reading, an honest council gives both ledgers every lock and every verdict in one order, so one list always begins the other. Forgeries by test got past the fix: [audit-second-certificate-past-the-end](audit-second-certificate-past-the-end.md).
