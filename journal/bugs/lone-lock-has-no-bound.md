# lone-lock-has-no-bound: no bound is proved on one block while liars lock one node and proposals are lost

**This bug is open.** The review of 0856bba found it in the documents and the journal.

[The earlier fix](log-lone-lock-doubles-the-wait.md) left up to 53 s. After that of [byzantine-haste](byzantine-haste.md), the worst of 150 schedules took 48 s. Haste followed by a lone lock has not been tried.

While proposals between honest nodes are lost, the wait for them doubles, as a slow link needs, and no protocol can bound a block while that lasts. No fix was tried.
No test fails: `TestRandomByzantineSchedulesEndWellWithinACycle` holds 60 s, and `TestByzantineSchedulesOnATimelyNetworkEndInSeconds` 5 s where nothing is lost.
