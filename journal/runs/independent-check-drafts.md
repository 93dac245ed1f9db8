# The independent check of drafts

Somebody who wrote none of the service read what the documents have promised since 8d066021, and ran [the check](../../test/independent/README.md) on real processes. Every seed was new, and every run is listed.
No run showed lost data or a wrong answer. Four failed, each through an error in what was added to the check here.
The host was starved, with a load average of 70 to 500 on 32 cores, so no time is a measurement. Each run had four cores.

## The runs

Each command is `go run ./test/independent -duration 30s -cycle 2s` with these flags, and the markets had `-rate 60`. The commit is the service's. The last to change its code was a3bd4e78, and since ebdf9d88 only the gateway's has changed.

| commit | flags | faults | obligations | verdict |
| --- | --- | --- | --- | --- |
| c016d08b | `-faults basic -drafts -seed 7102` | 8: 28 kills, pauses, partitions, 2 wipes, 2 rollbacks, 3 handovers | 25,747 | **A3 failed.** The mended judge passes the record. |
| c016d08b | `-faults liars -drafts -seed 7103` | 7 kinds of lie, with 39 kills and 22 wipes | 16,927 | **A3 failed.** The mended judge passes the record. |
| ebdf9d88 | `-faults all -drafts -seed 7104` | 23: 70 kills, 17 pauses, partitions, 10 wipes, 10 rollbacks, 4 damaged disks, 3 handovers, a flood, a spent quota | 19,552 | **14, P1, P3, P4, H1 and H4 failed.** The load was wrong. It was not played again. |
| a3bd4e78 | `-faults basic -workers 2 -seed 7105` | 1 begun | not counted | Stopped within seconds and not judged, since it had the same wrong load. |
| a3bd4e78 | the same, with the load mended | 9: 30 kills, pauses, partitions, 2 wipes, 2 rollbacks, 3 handovers, 4 single processes hit | 14,817 | **14 failed.** The mended judge passes the record. |
| a3bd4e78 | `-play clerks -faults basic -seed 7101` | 8: 39 kills, pauses, partitions, 2 wipes, 2 rollbacks, 3 handovers | 430 commands | No promise was broken. |

A first try at seed 7101 did not compile, because the check was being edited. Two things were added to the check, and only runs from the command line have them:

- `-drafts` has real processes draft every book. In the three runs, 4, 71 and 45 committed parts built on staged legs.
- Sides carry a hold: 106, 141, 68 and 78 were matched with one. A judge that is made to ignore those holds finds 8, 11, H1, H4 and X1 broken in seed 7103's record, so the rule has an effect.

## The failures

**A3: proofs called malformed.** The check's decoder skipped the conditions that follow flag 4 in a side. The protocol describes them.

**Seed 7104: urgent sides.** The load followed the protocol of c016d08b, which let a side be urgent. Commit 2e2938fc ended that, since a proof would show the mark to the counterparty.
All 213 answers of `BAD_MODIFICATION` were to urgent sides. The judge took those sides for kept (P3, P4), and their trades for saved (H4).
Two of their partners were left waiting, matched later trades' sides, and were never sent again, so the judge knew neither their matches (P1, 2 times) nor their holds (H1, all 29 times).
For P3, P4 and H4 only the report's examples were read, and not each of the 168, 715 and 172 failures. So that run has no clean verdict on sides and holds. Every other promise that it exercised was kept.
The same seed was then played with the mended load at 62247dd5: 23 faults and 20,735 obligations, and **no promise was broken**. One of the authors started that run.

**Seed 7105: a refusal without a proof.** The load now sends an urgent side in order to see it refused. The judge's list of reasons that need no proof lacked `BAD_MODIFICATION`. A row that gets it unearned still fails.

A second reader has checked the three mendings of the check (fb46fd74, 6c092be7, d1f3cec9). Each follows the manual, and the last adds a demand.

## What is newly promised

[The list](../../test/independent/COVERAGE.md) has every promise, and what the check sees of each. The brief's five were judged and kept in all four finished markets.

| promise | does the check judge it? |
| --- | --- |
| Drafts: what comes after one counts (8), and the digest binds staged legs (X1) | Yes, on small books. Not on one that is large enough to be drafted unforced, nor with workers here. |
| 4: staged legs lock nothing | Only that no more is locked than the next cycle can want, and nothing in the end. Not when a lock begins. |
| The certificate comes before the outcomes | That ledgers, statuses, feeds and proofs agree with it. Not which comes first, or by how much. |
| V2, V3: venues' trades queue after an outage | Only that the limits hold. Not the queue's order or bound, or that a trade should have waited. |
| B7: points | Yes, at each node. Not what liars can do to the SDK's point. |
| B3: authorities work out funding | The sums. Not the order of cycles. |
| A side carries a hold (H1, H3, H4) | Yes: it applies from the match as version 1, a release ends it, and a replay does not renew it. Not its `CONFLICT`, its limit, or version 1's refusal. |
| Q1, Q2: the gateway | No. `TestGateways` in test/watch does. |
| A7, A8: recovery, and issuers' keys | No. The drills in test/faults do. |
| Keys in a PKCS#11 token; camt.053's new fields | No. |

**Not exercised here:** failing disks and power cuts (18, N2), the switch of version (G7), the days (D4, D6, L1, L2, Z2, G6, N5), the brief's scale (K2, K3, K6), and the simulation.
