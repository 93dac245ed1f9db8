# restarts-renew-the-wait: nothing settles while five authorities keep restarting during a wait for funding

The last review of the ninth hunt found it, at c5ea5fac. It came with [the wait itself](../86-measuring-outages.md), in version 3.

**How it shows.** One trade is short, and five authorities restart every two cycles. After 28 cycles, one waits for funding for as long as the restarts go on, and no other settles. All clears within seconds of their end.

**Cause.** An authority measures service in memory, so each start begins the wait again. The other two are too few to be believed.

**Fix.** An authority keeps in the file `waits` how much service the wait has had, and goes on from there. A cut that is held near the end of a day had the same fault, and has the same cure.
The file has lengths and no times, so a clock that differs at the next start does no harm.

**Cost.** Two small writes a second during a wait. Each restart forgets up to a second of it.

**Tests.** `TestAWaitForFundingEndsThoughAuthoritiesKeepRestarting`, `TestAHeldCutComesThoughAuthoritiesKeepRestarting`, `TestAnEarlierWaitShortensNoLaterOne` and `TestDamagedWaitsCountForNothing`.
