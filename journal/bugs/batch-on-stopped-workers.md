# batch-on-stopped-workers: settlement waited for workers that stopped just after storing a batch

**Found by.** The review of 0856bba, as what was left of [sync-batch-on-stopped-workers](sync-batch-on-stopped-workers.md).

**How it showed.** Five workers store a batch, and crash before any other process has fetched it. Their standbys take over, and no cycle settles until one of those workers is started.

**Cause.** A worker vouched for its whole authority with a batch that was on its own disk alone.

**Fix.** While another process runs the same shard, a worker vouches only once its council process has synced a copy. That holds for its own batches too. When such a process appears, it also copies what is not yet ordered.
An authority is up only while its council process is, and every process of it can fetch from there. The copy is within the origin's storage quota, and is deleted once the batch has lapsed. A worker that dies before the copy is made has vouched for nothing.

A shard's only process makes no copy. If it stops, its authority has no holder, and a worker that is started later has an old or empty disk, which the fault budget counts.
To copy there too would send all of an authority's intake through one process, which is what workers are there to avoid.

**Cost.** With a standby, each acknowledgement waits for one more call within the site, and one more synced file. Networks from `init` and `up` have no standby, and pay nothing.

**Test.** `TestCyclesSettleWhileEveryHolderOfABatchIsStopped`. Its expected failure wrote the batch to a worker's disk by hand, which no fix could have seen. It now has real workers vouch for a real trade.
