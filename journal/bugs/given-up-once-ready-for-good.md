# given-up-once-ready-for-good: a rebuilt node stayed ready with none of the days that its peers gave

**Found by.** The eleventh hunt, on real processes. The fix of [away-archive-unreadies-at-midnight](away-archive-unreadies-at-midnight.md) caused it.

**How it showed.** A replica is rebuilt on a bare mount point while its peers' storage is away. Once theirs was back, it still said 200 at `/readyz`, though it could store nothing.

**Cause.** A round in which no peer gave anything removed `unfetched-days`.

**Fix.** The file stays until no day is missing. Meanwhile days that no peer gives do not count, and all count after a failure to store one.

**Cost.** A rebuilt node of a group that has lost a day for good keeps the file, so it is also not ready while its own storage is away. Nothing was timed.

**Test.** `TestARebuiltNodeWaitsAgainOnceItsPeersGiveWhatItCannotStore`.
