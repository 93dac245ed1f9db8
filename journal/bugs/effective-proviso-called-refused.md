# effective-proviso-called-refused: a proviso that had taken effect was refused on its retry

Found by the ninth hunt. A hold on arrival, or the end of a veto, got `ALREADY_SAVED` once its trade was in. The trade then ended `HELD`, or settled.

- **Cause.** The shard looked for the trade before it looked for the row's own record.
- **Fix.** A retry of a row in force is acknowledged first.
- **Cost.** Two or three lookups for a proviso that comes too late. The audit keeps a proviso after its trade is saved.
- **Test.** `TestAHoldOnArrivalOutlastsAVeto`, `TestAHistoryWithProvisosPasses`.
