# restarts-renew-the-wait: nothing settles while five authorities keep restarting during a wait for funding

**This bug is open.** The last review of the ninth hunt found it, at c5ea5fac. It came with [the wait itself](../86-measuring-outages.md), in version 3.

**How it shows.** One trade is short, and five authorities restart every two cycles. After 28 cycles, one waits for funding for as long as the restarts go on, and no other settles. All clears within seconds of their end.

**Cause.** An authority measures service in memory, so each start begins the wait again. The other two are too few to be believed.

**Fix.** Not tried. An authority could keep on its disk how much of the wait it has measured.

**Test.** `TestAWaitForFundingEndsThoughAuthoritiesKeepRestarting` is expected to fail.
