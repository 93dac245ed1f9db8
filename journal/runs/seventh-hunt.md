# A seventh hunt, and the first fixes of version 3

The reviewers were models that had written none of the code under review. Each find has a file in [bugs/](../bugs), or is part of one.

## Finds

| part | at | new bugs |
| --- | --- | --- |
| the core, with a record of 7,737 trades under 36 faults | 0856bba | 6 |
| commands and the gateway | 0856bba | 15 |
| operators' tools | 0856bba | 10 |
| the fixes to commands | 3c905bda | 5, of which a fix caused 1 |
| the fixes to the gateway | b32e0683 | 12, of which the fixes caused 6 |
| the rules for outages | a4e9ab1c | 1, and a lead that proved true |
| the fixes to recovery | 65541878 | 2, of which a fix caused 1 |
| the fixes to stalls and to operators' views, mostly by reading | 7a01c719 | 1 and two leads, all caused by fixes |
| a record of 6,305 trades under 39 faults | 3c2e7768, 2d008c7c | none |

The last check did not judge how long waits and queues last. Nobody has tried to break the mends that these reviews led to.

## What the fixes cost

Three runs of each commit in turn, on a quiet 32-core EPYC host. Each has 12 cycles of 2 s and 40,000 obligations, and every record passed `korvane check`. Times are in ms.

```sh
korvane generate --workload w --cycles 12 --cycle-ms 2000 --seed 41911    # the last case: --seed 41912 --faults cutoff
korvane replay --workload w --record r                                    # the second: --rtt 30ms
```

| case | | 0856bba | 059c6dac |
| --- | --- | --- | --- |
| one site | median finality | 41, 45, 43 | 43, 44, 44 |
| | worst finality | 46, 52, 54 | 56, 50, 49 |
| | median acknowledgement | 30, 32, 30 | **60, 59, 59** |
| | acknowledgement p99 | 67, 74, 69 | **101, 99, 96** |
| | median wait of a deposit or other event | 8, 9, 8 | **44, 42, 43** |
| 30 ms between sites | median finality | 205, 205, 207 | 206, 204, 200 |
| | median acknowledgement | 146, 147, 148 | **216, 214, 214** |
| | acknowledgement p99 | 232, 233, 236 | **316, 294, 308** |
| | median wait of an event | 8, 8, 9 | **75, 75, 74** |
| all three leaders die at a cut-off | worst finality | 104, 56, 51 | 105, 49, 103 |
| | acknowledgement p99 | 73, 68, 72 | **101, 93, 101** |

Both carried the 20,000 a second that were offered, and the later commit used 8% more processor time. By design the longer waits are those of [covered confirmations](../87-covered-confirmations.md), but no fix was timed alone.
Peak throughput, the gateway, and the time to clear a backlog were not measured. After an outage, a cycle that would reject a trade now [waits for funding](../86-measuring-outages.md).

## Changed tests

A second reader went through those of each part, mostly by reading. These are weaker than before, and have not been restored:

| test | how |
| --- | --- |
| the independent judge | It is [laxer than the documents](../bugs/judge-blind-to-version-2.md) about outages. `straggled` does not check that a refusal had ended. |
| internal/lab/sim, with venues | Version 3 takes the council's word for how long a trade queues. Only one plain run stays on version 2. |
| test/faults, many days | Its model takes `Disturbed` from the council, and no longer has version 2's queues. |
| the council's outlook | A doubt need not be borne out in a cycle that lends room. |
| ten tests of queues, last tries, wrong clocks and archiving | Their old cases run only under version 2. |
| `archiveSomeDays` | It [cancels queued trades](../bugs/no-day-archived.md) first. |
| `TestWhatAStolenVenueKeyCanDo` | It lets a later cycle list any trade again. |
| `TestATimelineOutlastsARestart` | It wants five timed cycles in a row, but not soon after the start. |
| test/byzantine, a coup | It is unchanged under version 2. Under version 3 it wants the block only proposed, so its forged ballots reach no state machine. |
| the gateway's stub of the network | It does not count withdrawals and void transfers as signatures. |

The gateway's new model test excuses `OVERTAKEN` for any word that was left unanswered after a restore, which could hide the fault that its seeds 6 and 11 found.
`TestADateIsForgottenOnlyOnceAllItsTradesAreOver` asserted [forgotten-as-it-ends](../bugs/forgotten-as-it-ends.md). It still does under version 2, and under version 3 wants exactly a day more.

## Whole runs that failed

| commit | failure | cause |
| --- | --- | --- |
| 2a6533ba | `TestAReportThatIsNotOfThisExportIsNotUsed` | A damaged signature was not called damaged. |
| 2a6533ba | four long tests of the audit | The audit and the council differed on a cut during a later attempt. |
| 4bd061b3 | the race detector | [race-detector-dies](../bugs/race-detector-dies.md) |
| 059c6dac | `TestADateIsForgottenOnlyOnceAllItsTradesAreOver` | As above. |
| 6f236295 | `TestByzantineNodesWithinTheBudgetChangeNothing/a_coup` | [forged-handover-unreported](../bugs/forged-handover-unreported.md) |
