# A ninth hunt

The reviewers were models that had written none of the code under review. Each find has a file in [bugs/](../bugs), or is named in one.

## Finds

| part | at | new bugs |
| --- | --- | --- |
| the core, with 11 records of about 18,900 trades under faults | b7b4bbce | 3 |
| commands, the SDK and the gateway | b7b4bbce | 9 |
| operators' tools | b7b4bbce | 7 |
| the fixes to commands and the gateway | up to 3a9fd744 | 12 |
| the fixes to the council's rules | up to a927d4f7 | 1 |
| the fixes to recovery and the scrub | up to a927d4f7 | 4 |
| the gateway's mends, in plain use only | c5ea5fac | none |
| the last rules, with 4 records of about 7,400 trades | 175282ce and c5ea5fac | 2 |

No record had a trade that was lost or settled twice. The core's checker does not judge liars, floods, handovers or recovery, and no bug was planted to test it.
The fixes to memory and netting were not attacked at a size at which they act.

The README's list has grown, mostly because limits that stood only in journal files now have lines and tests.

## Leads that nobody has run

- `uptime.leads` never expires, so a dead node's wrong clock still counts towards the majority that others follow.
- One replica down and one slow in each ledger may delay a restarted council's cuts.
- The published settled share may tell others' amounts in a tiny cycle.
- A new whole trade that awaits approval may end `cancelled` by another desk's earlier veto.
- A notice may be refused if its seal's epoch is not the ledger's. `reinstate` and `let-in` send none.
- `FuzzEndpoints` has not been run by hand on `GetVetoes` and `FindModifications`.

One thing was seen and left: `status` does not say that a handover waits for a ledger that is shut out.

## What the fixes cost

Three runs of each commit in turn, on a quiet 32-core EPYC host, with cycles of 2 s and 40,000 obligations. Every record passed `korvane check`, and every row was acknowledged. Times are in ms, and include all earlier fixes.

```sh
korvane generate --workload w --cycles 10 --cycle-ms 2000 --seed 63901    # the second case: --cycles 16 --seed 63902 --faults random
korvane replay --workload w --record r
```

| case | | 0856bba | c5ea5fac |
| --- | --- | --- | --- |
| no faults | median finality | 44, 40, 40 | 47, 45, 44 |
| | median acknowledgement | 33, 31, 30 | **61, 60, 59** |
| | acknowledgement p99 | 75, 67, 68 | **99, 99, 98** |
| | median wait of a deposit or other event | 9, 8, 8 | **45, 45, 43** |
| random faults | median finality | 50, 48, 48 | **227, 126, 228** |
| | worst finality | 1,637, 1,650, 1,638 | **3,662, 3,659, 3,661** |
| | acknowledgement p99 | 2,298, 2,013, 2,368 | 2,093, 2,169, 2,046 |

The later commit used 12% more processor time. Under faults the worst finality is one cycle longer, which fits [a held cut](../90-outages-in-full.md), but was not traced. No fix was timed alone, and nor were standbys or the gateway.

## Promises

A8, V2 and Q2 are as they were at 0856bba again. Two are narrower:

| promise | how |
| --- | --- |
| 11 | [Only operators see a cycle's tight bound](../bugs/padded-cycle-leaks-balance.md). |
| cuts by a true clock | Four authorities and three replicas of each ledger can cut [up to five minutes early](../bugs/slow-clock-hides-outage.md). |

## Changed tests

A second reader went through these, mostly by reading. The first four are weaker than the documents justify, and are still to be mended.

| test | how |
| --- | --- |
| the end of 800 million obligations | It needed 117 MB of an allowed 103, at 1/64 of full size. Its workload was then changed to fewer and larger cycles, and needs 96. That a fixed cost for each cycle was the cause was not measured. CI runs 200 million. |
| the stand-in for authorities in the council's `twice_test.go` | After seed 2176 failed by the stand-in's error, it also stopped sending new trades ahead of overdue cuts. It sends them again now, unless the only cut is on time. |
| the judge's `neverQueued` and `yields` | Any queue of a venue or a party is an excuse, and amounts are not checked. [Since mended](../bugs/judge-blind-to-version-2.md#three-excuses-that-were-too-wide). |
| the judge's `dayEndsDisturbed` | It allows an abort though no venue has an obligation. Since removed. |
| the judge's `calmSince` and `mayHaveLostALoan` | They follow the new rules. |
| the simulation's sum of records | It ignores their order. Each key is written once. |
| `TestCyclesSettleWhileEveryHolderOfABatchIsStopped` | It has five real workers, and no longer a batch that only one has. |

[new-gateway-cannot-pay-on-old-nodes](../bugs/new-gateway-cannot-pay-on-old-nodes.md) has no test. About ten fixes' tests were not seen to fail first.

## Runs that failed

| commit | failure | cause |
| --- | --- | --- |
| e8fbc98a | `TestSimulatedSeeds`, `TestSeedsWithProvisos` | They had not followed changes to the rules. |
| | `TestEveryAlertIsRaisedByItsFault` | A new gauge never moved. |
| | two planted bugs | Their lines had changed. |
| before aa776fe0 | `TestShortRun`, in three runs of five | The judge had not followed two rules, and a planted error made it panic. |
| fe3c737f | `TestNoFailureAfterTheFirstStepSaysThatNothingWasSaved` | Its caller had no command and no network. |
