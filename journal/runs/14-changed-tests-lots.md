# Tests that changed when lots went to disk

| test | change | why it is as strict |
| --- | --- | --- |
| The three tests of internal/core/council/hostmemory_test.go | They name the former default limits. The two that count on `DATED_LIMIT` run version 1. | Their sizes and their bound are the same. They no longer speak for the default rules. `TestMemoryGoesByTheBookAndNotByWhatWaits` is new, for version 2. |
| The simulator's plant in which a carried trade loses its venue | It is planted in the new line. | It is the same bug. |
| `BenchmarkDates`, in the council and in test/faults | 35 million wait, and the council's has its records on disk. That one had stopped at an invariant, since it never issued its commits. | They assert nothing. |
| `TestTheExcessLosesNoTry` | Replaced by `TestNothingSettlesAfterItsLastDay`, with the same trades and deposits. | It required 25 trades to settle after their signed last day, which was [the bug](../bugs/settled-after-last-day.md). The new one also checks each reason and proof. |
| The audit's plant in which all have a turn | It is planted in the new line. | It is the same bug. |

A second reader found the three tests of host memory unchanged in sizes and bound, but **weaker in what they show**: they held the default rules to the smallest host, and now hold only version 1's.

Another found `TestNothingSettlesAfterItsLastDay` as strict as the test that it replaces: the workload is the same, and it still requires the 20 shortfalls. Neither checks that the other 30 were tried on their last day; `TestWhatIsOnItsLastDayHasItsTurnFirst` covers that.
