# Full runs of version 2's first changes

The host showed 32 cores. For most of these runs its hypervisor took 25 to 60% of their time, which we noticed only in the third.

| commit | what ran | result |
| --- | --- | --- |
| 8d289ebe or near it | test/faults, beside other work | Two failed, both by [their own set-up](13-changed-tests.md). |
| b54d6090, d99619d7 | the other long suites, beside other work | Five gave up waiting while cycles still committed, but more slowly than they were cut: three in test/watch, one in test/office, one in test/byzantine. |
| 0196c0ee | the rolling upgrade, beside other work | One cycle of 4 s took 4.9 s, at a load average of 400. |
| b7fde309 | `.ci/run`, with eight clusters on what came to 11 cores | The release, the linters, the quick tests and the long tests outside test/ passed. It was stopped nine minutes into test/, after the failures below. |
| e90a3ff1 | all of test/, with the harness's new limit | All passed, in 26 minutes. |
| 39608b29 | the race detector | `TestReadsNeverGoBack` failed, by [a race of its own](13-changed-tests.md). The other packages of that stage passed. |
| 4bb92b09 | its last two stages | The workers' test passed. In `consensus` the detector itself died: "CHECK failed … slot_locked". |

At b7fde309 the switch of version, the console's test and one case of `TestALockIsResolvedThoughTheNextCyclesBatchIsOnStoppedWorkers` failed. The first two ran out of time, and the console's page showed cycle 59 of 683.
The third's message was lost, because its process then died of [sdk-free-object](../bugs/sdk-free-object.md), whose cause the core dump showed.
test/settlement saw no abort in a run of 263 s. Its record was not kept, so that cause is not shown: it pauses three authorities for 3 s by the clock, and needs the others to be on time.

None of those tests was changed. The harness gave each cluster four cores that the host did not have. It now opens places beyond the third only while under 15% of the time asked for is stolen.
A fixed lower number would have served too, but would double the suites' time on a quiet host.

The detector's death fits golang/go#78156. Go gives all the timers of one fake clock a single context in the detector, and two threads can use it at once. `.ci/race` now runs each of the log's 22 tests on a fake clock
with one processor, and the package then passed. Other packages' tests on fake clocks have not met it, and still run on several.

## What the new guards cost

A quiet host of 32 cores, the two commits in turn, three runs each, in ms. Every record passed `korvane check`, and 97.00% settled in their first cycle in all.

    korvane generate --workload w --seed 90817 --cycles 20 --cycle-ms 2000
    korvane replay --workload w --record r --rtt 30ms

| | 49ec826 | 39608b29 |
| --- | --- | --- |
| median finality | 46.2, 49.5, 47.8 | 48.5, 47.1, 47.8 |
| worst finality | 55.8, 57.9, 51.7 | 53.8, 55.2, 56.2 |
| acknowledgement p99 | 147, 149, 141 | 144, 144, 138 |
| median finality at 30 ms | 215, 215, 214 | 215, 215, 215 |
| worst finality at 30 ms | 223, 222, 229 | 223, 227, 223 |
| acknowledgement p99 at 30 ms | 274, 280, 290 | 279, 297, 286 |
| processor-seconds for both replays | 991, 979, 959 | 1,017, 990, 985 |

Signed heads, recorded exclusions and the file-system seam were timed only together. No difference is larger than the spread between runs. The replay lifts the default limits.
