# single-cuts-lose-room: overdue cuts that came one by one let an outage's room lapse

The review of 0856bba left it as a lead, and a test of the shard showed it.

- **How it showed.** After an outage of seven cycles and six single cuts, a member could save one cycle's limit, and not six (L4). The rest was put off.
- **Cause.** Unused room lapses by a cycle's at each cut, even if no time has passed.
- **Fix.** None lapses at a cut while the log shows the next one to be overdue.
- **Test.** `TestMissedCyclesKeepTheirRoomThoughTheyAreCutOneByOne`.
