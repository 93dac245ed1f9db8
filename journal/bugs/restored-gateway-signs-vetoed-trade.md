# restored-gateway-signs-vetoed-trade: a restored gateway said `signed` of a trade that stayed vetoed

Seen in the eighth hunt. The folder had forgotten a cancellation. If it knew of an earlier one, a mere repeat lifted the later veto, so a trade that had been called cancelled could settle.

- **Cause.** Only the folder said whether there was a veto. The network could not be asked.
- **Fix.** `GetVetoes` reads a signer's version, and whether one of its vetoes has had a given reference. The gateway names each veto after its instruction. A repeat of that one, or `Find`, then says `cancelled`. A new reference lifts a veto [that the folder knows of](replay-lifts-another-desks-veto.md). See [the design](../95-marks-that-outlast.md).
- **Cost.** One read for each call with whole trades that are only signed, and one before each veto. A trade that is submitted costs none unless it is refused as vetoed. In an outage a trade is still signed, after at most a quarter of the timeout, and its result says what could not be checked. A veto has a second record.
- **Test.** `TestAnOlderFolderHeedsTheVetoesThatItHasForgotten`.
