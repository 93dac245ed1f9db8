# replay-lifts-another-desks-veto: a new instruction lifted another desk's veto, unless it had waited

The ninth hunt left a lead: a whole trade that awaits approval ends `cancelled` by another desk's earlier veto. It was real, and its other half was worse.

- **How it showed.** A trade that had been withheld or had awaited approval was called `cancelled`, with no reason, though nobody had cancelled it. One that had not waited lifted the veto. So did the replay of a trade that was signed before the veto, and a repeat of one that had lifted an earlier veto.
- **Cause.** The gateway took an instruction for later than the veto just if its present call had recorded it.
- **Fix.** No folder can tell which came first, so a veto that it does not know of is never lifted in silence. The trade is `refused` as `VETOED`, and told that a new reference will lift the veto. An instruction lifts one veto at most, and [a note](../95-marks-that-outlast.md#notes) says that it has.
- **Cost.** To overrule another desk takes two instructions.
- **Test.** `TestReplays/AnotherDesksVetoStands`. `TestAnOlderFolderHeedsTheVetoesThatItHasForgotten` now gives that second instruction.
