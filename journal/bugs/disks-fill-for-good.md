# disks-fill-for-good: some records never leave the data folder

- **Severity:** capacity
- **Who is affected:** Operators of authorities.
- **What happens:** Records of repos, of other trades and sides with distant last days, and of withdrawals are never archived, so the data directory keeps growing. A node whose disk is full stops.
- **What to do:** Watch the disk, and enlarge it in time.

## Record

**This bug is open.** The review of 0856bba found it in the documents and the journal.

The records of trades with distant last days are never archived (intake/lasting.go). A Byzantine authority can also add 20 replayed rows a second to history. A node that cannot write stops.

One cure was tried, at d76cbce9: the record's key began with its trade date, and it was archived with that day. The expected failure passed. But a retry of a trade that is still open then reads an archived record, and a shard waits for that. So any member could have stopped it while the archive was away. `TestARetryOfAnOpenForwardNeedsNoArchivedRecord` now guards against that.

Two more were weighed, and neither was built:

- Records could be written anew before their day is archived, as lots are. But a lasting record is found by its identity alone, so nothing lists those that are still needed, and there can be 800 million.
- A third kind of volume could be archived two months after its day. That changes the contents of every checkpoint, and so the rebuild, the scrub, the export and recovery.

With either, the records of batches, cancellations, holds, transactions and certificates would still stay for good. Each of those needs a rule for when it is forgotten.

`TestAForgottenTradeCanLeaveTheDataFolder` is expected to fail. The replayed rows have no such test.
