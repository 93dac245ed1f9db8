# Full runs of the real market, the lanes and the scheduler

The host showed 32 cores. Its hypervisor took 20 to 65% of their time throughout, and the first three runs shared them with other work.
The runs that are marked "in memory" had their folders on tmpfs, which [is less strict](14-changed-tests-slow-hosts.md).

| commit | what ran | result |
| --- | --- | --- |
| 90878896 | the quick tests, at a low priority | Stopped after 23 minutes. `TestScripts/members` failed as it had in CI, and one case of `TestOnRealProcesses` gave up waiting. |
| e26870be | test/, for 21 minutes | 65 passed. Six failed: the switch of version, many days, two of replacing nodes, and two of `status`. We read four, which ran out of time while cycles committed more slowly than they were cut. |
| 5f5cd563 | test/, in memory, for 21 minutes | 113 passed. `TestTheConsoleSaysWhatItDoesNotKnow` ran out of time with its 290 overdue cycles. |
| ca72da7e, 77fae4f5 | the rest of test/, in memory | Three failed, each by a fault in the test or the judge: that console test, `TestWorkersFollowAHandover`, and [`TestShortRun`](independent-check-real-market.md). |
| ca72da7e to 920c9925 | the quick tests, the long tests outside test/, the linters, the release and the package | All passed. |
| cd395aaa | the race detector, in two parts | All passed. Netting's search took 14 minutes, so it now runs beside the others. |
| cd395aaa | all of test/, on the disk | All 300 passed, in 28 minutes. |
| 520d80fd | the quick tests, as CI runs them | All passed, in three minutes. |
| 520d80fd or just before | `go test ./...` on two cores, without AVX-512 | All passed but cmd/korvane, which reached `go test`'s limit of ten minutes while test/ shared those cores. On two cores of its own it passed in 181 s. |

Beside those, the rolling upgrade and `TestEveryAlertIsRaisedByItsFault` each once ran out of time at a load average of 250 to 300.
**A cluster whose cycles take longer than the time between its cut-offs never catches up, so the long suites still fail on a host that is starved enough.**

## What did not help

- **Fewer virtual cores.** We guessed that the host would steal less from 8 or 12 busy cores than from 32. It did, but no more work was done: a ring of six processes beside the suites made 184 to 319 laps in 7 s, against 327 and 477 on all cores.
- **Folders in memory** (e6a7a245). A sync to the disk took 9 ms at the median and 110 at worst. But instant syncs change what a fault test shows, so 920c9925 took that back.

## Fresh seeds

| commit | seeds | result |
| --- | --- | --- |
| 90878896 | over 100, from 5000001 | One, 5000098, was ended by the watchdog of ten real minutes, because it ran at idle priority. Played alone, it takes 42 processor-seconds and passes. |
| 69d95efd | over 500, from 5004001 | One, 5004551, failed. The judge did not yet know that missed cycles hand on room. |

With the earlier 450 that makes about 1,100, of the 2,000 that are wanted. Few of them ran on the final code.
