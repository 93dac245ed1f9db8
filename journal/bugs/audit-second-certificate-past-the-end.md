# audit-second-certificate-past-the-end: past the council's end, a second certificate and an unsigned reservation passed

## How it showed

Five authorities' node keys ended the council's audit log early, and then instructed the ledgers. Each of these passed the audit.

- One ledger committed a cycle, and the other took an abort of the same digest without having been asked to lock it.
- A ledger took an abort of a digest before its commit, or after it.
- A reservation was made again and drawn twice.
- A reservation that its member had never signed was made and drawn.

## Cause

The fix of [audit-verdicts-past-the-end](audit-verdicts-past-the-end.md) compared only verdicts on proposals that a ledger had been offered. Only the audit of the council counted a digest's certificates, or verified a request.

## Fix

Each ledger's audit notes every certificate. A second on one digest is a finding, and so is one that differs from the other ledger's verdict on that proposal.
Each reservation that a ledger makes must be signed by a key that its member has had.

## Tests

audit: all three cases of `TestASecondCertificateIsFoundPastTheCouncilsEnd`, and `TestAReservationThatItsMemberDidNotSignIsFoundPastTheCouncilsEnd`, printed `PASSED: the history is sound`.
`TestAReservationMayBeMadeAfterItsKeyWasReplaced` is the honest case beside them.

## Cost

The audit keeps a digest for each certificate at each ledger, and checks each reservation's signature once more.

## The attempt to break it

By test, no honest history failed. `TestAnHonestHistoryPassesWhereverItsAuditLogsEnd` ends the council's audit log after each block of a random history with aborts, blocked and released reservations, replaced keys, halts and a handover.
It ends the others anywhere from the first moment that explains it. Forty seeds passed, and so did twelve longer histories. The tests of the two findings fail without the fix.

By reading, the council certifies a reservation only once it is held, and asks again only for one that was never locked. So no honest digest has two certificates. No former key is ever forgotten.

The same mistake was found among the shards: see [audit-shards-differ-past-the-end](audit-shards-differ-past-the-end.md).
