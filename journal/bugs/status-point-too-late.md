# status-point-too-late: a status call over several shards named a point at which it was false

**Found by.** The review of 0856bba.

**How it showed.** At `cycle:4`, a trade that cycle 4 had settled was pending.

**Cause.** Each shard read the settled cycle for itself, and the answer named the highest.

**Fix.** One process reads it once. The call is made again while workers differ in it. The mark `log` is that of the shard which is furthest behind.

**Cost.** Such a call is `NOT_READY` while a worker is over half a second behind a commit. The SDK makes none.

**Tests.** `TestAnAnswerFromSeveralShardsIsOfOneCycle`.
