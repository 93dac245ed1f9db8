# returned-archive-unreadies-group: storage that returns after a midnight is read whole before the node is ready

## Record

**This bug is fixed.** The eleventh hunt found it on real processes, in 2 runs of 2.

**How it shows.** Every authority's `archive_dir` is away while a day is archived, and comes back whole. Five of seven said 503 at once, for 1 s with 8 MB. The scrub reads 32 MB a second, so a large archive takes long. The nodes vote and answer meanwhile.

**Cause.** The data folder's `archived-days` is written anew with only the day that was archived meanwhile. The others then count as missing, on storage that is there to take them.

**Fix.** Readiness no longer waits for archived days ([126](../126-recovery-and-old-days.md)). The node still reads such an archive again, and says meanwhile that it lacks those days.

**Tests.** `TestARebuiltNodeIsReadyWhileItFetchesClosedDays`.
