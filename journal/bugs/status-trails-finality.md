# status-trails-finality: a status says pending just after the ledgers have settled

**Found by.** The review of 0856bba, by reading.

**How it showed.** For about 1.4 s at 30 million obligations. A read with a point waits.

**Cause.** Outcomes are recorded [after the certificate](../78-behind-the-certificate.md).

**Still open.** Not tried. Shards would have to hear of the certificate, and hold statuses until the outcomes follow.

**Tests.** `TestATradeIsNotPendingOnceTheLedgersHaveSettledIt` is expected to fail. It reads the council's state machine, so a fix in the shards' service must move it there.
