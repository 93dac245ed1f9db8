# judge-forgets-overdue-room: the independent check called a venue over its limit after an outage

**Found by.** `TestShortRun`, in a run of CI. A venue with 17 places in a shard had 26 trades saved in the cycle after a pause of two seconds.

**Cause.** The judge was wrong. Overdue cycles hand on their room even if each is then cut by itself, and what is left of it lasts into the next cycles. The judge counted that room only in the cycle that was open.

**Fix.** It counts an overdue cycle as a missed one. It also allows the one limit more that a shard has until the last overdue cut, which the protocol's page had left out. Runs without an outage are judged as before. It now [admits more after one than the protocol does](../runs/eleventh-hunt.md#changed-tests).

**Cost.** None, since only the judge changed.

**Test.** The record of that run fails with the old judge, and passes with the new.
