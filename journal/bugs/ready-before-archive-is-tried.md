# ready-before-archive-is-tried: a rebuilt node was ready for two seconds without its archived days

**Found by.** The eleventh hunt, on real processes, in 3 rebuilds of 3.

**How it showed.** A replica is rebuilt while its `archive_dir` does not exist yet. `/readyz` said 200, and 503 two seconds later. A script that waits for the first 200 went on to the next node.

**Cause.** An absent folder was taken for one that is only away, until the scrub had failed to fill it.

**Fix and cost.** Those of [away-archive-unreadies-at-midnight](away-archive-unreadies-at-midnight.md). The state sync says at once that the node has never had those days. The finder's script now passes.

**Test.** `TestANodeThatCannotStoreWhatItsPeersGiveIsNotReady`.
