# stub-serves-a-closed-log: a test of consensus could panic as it ended

**Found by.** One run in eight of the package's tests, on starved cores.

**Cause.** The test was wrong. In `TestNoBlockIsDiscardedOnThePeersWord`, a lying peer read its reply from its log at each call. The test ends on the fourth call, so that call could meet a closed log, and panic. A pause of 100 ms in the reply gave the same stack.

**Fix.** The reply is always the same, so it is made once, beforehand. Nothing that is asserted has changed.

**Cost.** None, since only a test changed.
