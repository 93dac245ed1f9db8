# returned-archive-unreadies-group: storage that returns after a midnight is read whole before the node is ready

- **Severity:** delay
- **Who is affected:** Operators whose `archive_dir` is unavailable over a midnight.
- **What happens:** After the storage returns, the node is not ready until it has read the whole archive again. It votes and answers meanwhile. Nothing is lost.
- **What to do:** Wait, and do not stop the node because it is not ready.

## Record

**This bug is open.** The eleventh hunt found it on real processes, in 2 runs of 2.

**How it shows.** Every authority's `archive_dir` is away while a day is archived, and comes back whole. Five of seven said 503 at once, for 1 s with 8 MB. The scrub reads 32 MB a second, so a large archive takes long. The nodes vote and answer meanwhile.

**Cause.** The data folder's `archived-days` is written anew with only the day that was archived meanwhile. The others then count as missing, on storage that is there to take them.

**Fix.** None was tried. Leaving the list alone while the storage is away should cure it. But a loss that is found meanwhile must still reach that list, since `may-destroy` relies on it.

**Tests.** `TestANodeStaysReadyWhenItsStorageReturnsWholeAfterAMidnight` is expected to fail. Without the midnight, `TestANodeStaysReadyWhenItsStorageReturnsWhole` passes.
