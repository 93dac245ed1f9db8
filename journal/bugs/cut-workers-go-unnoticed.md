# cut-workers-go-unnoticed: a partition among workers was no outage if their council processes stood by

The tenth hunt found it on real processes.

**How it showed.** Three workers were cut off from the other four for 12 s. Nothing was acknowledged, and the log heard of no outage. The trades that a venue had meanwhile were saved in one cycle, and five of nine were rejected as over a mandate.

**Cause.** A worker called its shards served if it heard any process of four other authorities. A standby is such a process, and vouches for no batch. A council process that held a shard asked nothing at all.

**Fix.** A process serves a shard only while it hears that shard's holders at four other authorities.

**Cost.** None was seen. No format changed.

**Test.** `TestAShardIsServedOnlyWhileFiveHoldersHearEachOther`.
