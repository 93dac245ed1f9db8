# core-oldest-side-strands-partners: a side passed over its exact partner

A side without a trade id took the oldest that agreed, so in a dense book it took another trade's side, and left two that no longer agreed. From version 2 it takes the nearest cash, and then the oldest.
The search looks at the same queues as before, at most 256 in each of three bands.

One shard's state machine was given both sides of 38,000 trades, among three members, four securities and six sizes. The sides differ by two cents at most, and buyers tolerate 200.

| order of arrival | unmatched trades, before | after | pairs of different trades, before | after |
| --- | --- | --- | --- | --- |
| the counterparties' sides shuffled, and then the member's | 909 | 0 | 20,738 | 1,117 |
| all in the order of trading, 1,000 trades at a time | 0 | 0 | 0 | 18 |
| all 76,000 sides shuffled together | 917 | 791 | 20,697 | 17,391 |

In the last order, a side often finds one that agrees before its own partner has come. No rule that matches on arrival can help that. Trade ids do, and so does a tolerance no wider than the true differences.

Through `korvane match` on 15 processes, with the counterparties' files sent first and `side_total` raised to hold them, all 38,000 matched.

intake: `TestASideWithoutATradeIDTakesTheNearestThatAgrees`, `TestADenseBookMatchesWhole`, `TestSidesThatWaitAcrossTheSwitchAreTakenByCash`.
