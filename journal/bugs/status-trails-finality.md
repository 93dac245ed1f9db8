# status-trails-finality: a status says pending just after the ledgers have settled

**Found by.** The review of 0856bba, by reading.

**How it showed.** For about 1.4 s at 30 million obligations. A read with a point waits.

**Cause.** Outcomes are recorded [after the certificate](../78-behind-the-certificate.md).

**Fix.** An authority tells its shards of a commit before it signs it. `GetStatus` then waits for the outcomes, and says `NOT_READY` after 2 s. The ledgers need five signatures, so too few honest authorities are left to agree on pending.
Workers are told in version 3, by a briefing that leaves before the signature does.

**Cost.** Statuses wait for the conclusion. Workers get one more briefing in each cycle.

**Tests.** `TestNoStatusIsGivenBetweenACommitAndItsOutcomes`, which goes through the function that makes every response.
