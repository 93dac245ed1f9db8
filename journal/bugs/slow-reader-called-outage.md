# slow-reader-called-outage: `outcomes` blamed the authorities for its own slow reader

**Found by.** The review of 0856bba.

**How it showed.** Piped to a loader that paused for 15 s, it exited with 4.

**Cause.** Its timer ran on while it was writing.

**Fix.** The time for which any table waits for its reader does not count.

**Cost.** None.

**Tests.** `TestOnlyTheNodesSilenceEndsAList`.
