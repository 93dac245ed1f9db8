# Full runs of the tests after the fixes, and why each failure came

The logs of the runs that were made while the first 70 or so fixes were written were lost with their host. The files in [bugs/](../bugs) quote what those tests printed.

## All of CI on a95bf5e

It shared 32 cores with eight other jobs, at a load average of up to 456. The lint, `go test ./...` and the race detector passed. The long suites did not.

| failed | cause |
| --- | --- |
| The planted bug "a mandate that can be replayed" | The line that it replaces had become two. |
| The planted bug "is rejected as cancelled, and was not" | The story's requests to cancel named the wrong first cycle, so they cancelled nothing. |
| Two tests of mandates in test/office | Their four minutes began before their cluster had its turn (237557e). |
| `TestShortRun` | The check insisted on an answer to a mandate that only ever gets `FUTURE_MANDATE` (1e97531). |
| `TestChangesOfMembersAndSecurities`, `TestChangesOfRules`, four tests of test/watch, and `TestJunkIsNotKeptAndItsProposerIsReported` | Most likely the load, which is shown only in part. Two tests of test/watch printed hundreds of cycles waiting, with all nodes signing, and the junk test was still ordering junk when it was ended. The others' causes were not traced. All passed unchanged in the next run. |

## All of CI on f839252

It shared the host too, at a load average of up to about 200. Again only the long suites failed.

| failed | cause |
| --- | --- |
| The planted bug "is rejected as cancelled, and was not" | A new assertion ended the story before its audit (2d19e3d). |
| `TestFailedWritesStopANode` | A bug that a fix had brought: [log-unfinished-checkpoint](../bugs/log-unfinished-checkpoint.md). |
| `TestANodeRebuildsAmongByzantineNodes` | The fix of [load-2](../bugs/load-2.md) dropped a liar's fourth offer, so that it was never asked for a checkpoint. |

## Outside CI, on 387b43c

All of these passed at the first try.

- `go test ./...` on a fresh clone, on two cores and with an empty build cache, in 9 minutes.
- The 13 tests that mount file systems, in 5 minutes: `go test -tags long ./test/faults -run 'BlackOut|FullDisks|FailedSync|FailedToSync|MakesDurable' -mains 20s`, as root.
- The first case of [intake-2](../bugs/intake-2.md): `go test -tags long ./test/byzantine -run TestReplaysOfOneMembersRows -replays`.

## CI on 3704da1, on a host of its own

The lint and `go test ./...` passed. Two of the long tests failed, so the race detector was not run.

| failed | cause |
| --- | --- |
| `TestCutOffsPassWhileACycleIsLocked` and `TestTheConsoleOfARealNetwork` | Each cut a link between a commit and its receipt, and then waited for a lock that could not follow: [ci-fault-before-a-lock](../bugs/ci-fault-before-a-lock.md). |

## CI on 5ee8138

It shared 32 cores with other jobs, at a load average of 240 to 290. The lint and `go test ./...` passed. The host was shut down during the long suites, which had printed no failure by then.
The logs of this run, and of the runs that [tests-that-fail-now-and-then.md](tests-that-fail-now-and-then.md) describes, were lost with the host.

## The tests that mount file systems, on 02cd28e and c170f56

All 13 passed on each commit at the first try, and none was skipped. They ran as root on four cores, in 7 and 6 minutes, and left nothing mounted.
The second run followed a change to how a blob store opens ([days-stray-index-run](../bugs/days-stray-index-run.md)).

`go test -tags long ./test/faults -run 'BlackOut|FullDisks|FailedSync|FailedToSync|MakesDurable' -v -timeout 1h -mains 20s`

## All of CI on 445a905

It ran on 16 cores, and other jobs had the other 16. The lint, `go test ./...` and the race detector passed, and so did all the long tests but one.

| failed | cause |
| --- | --- |
| Two planted bugs of `TestBugsThatAllNodesShareAreCaught` | The fix of [edge-funding-past-limit](../bugs/edge-funding-past-limit.md) had rewritten the lines that they replace. The same bugs are now planted in the new lines (9f9e2f3). |

## All of CI on bb5a070

It passed at the first try, in 27 minutes on 32 cores.

## Outside CI, on a6a4baf

All of these passed at the first try.

- The README's two commands on a fresh clone and two cores. `go test ./...` took under 10 minutes with an empty build cache, and the demo 55 s.
- The 13 tests that mount file systems, in 5 minutes. None was skipped, and nothing was left mounted.
- The first case of [intake-2](../bugs/intake-2.md).

## CI on 942b312, on a host of its own

The lint and `go test ./...` passed. One of the long tests failed, so the race detector was not run.

| failed | cause |
| --- | --- |
| `TestHoldsOutliveRestartsRebuildsAndRetention` | It killed the authorities before they had saved two days that it had skipped: [ci-days-lost-in-a-kill](../bugs/ci-days-lost-in-a-kill.md). |

## CI on 9ae1b1a, on a host of its own

The lint and `go test ./...` passed. Two tests failed in the long suites. Neither had changed since bfd13bc.

| failed | cause |
| --- | --- |
| `TestACycleSettlesWhenItsReceiptTakesTwoPages` | [ci-balance-check-before-the-first-cut](../bugs/ci-balance-check-before-the-first-cut.md) |
| `TestCallsFollowAShardFromWorkerToWorker` | [ci-port-of-a-dismissed-worker](../bugs/ci-port-of-a-dismissed-worker.md) |

The race detector was then run by itself on that commit, and passed.

## CI on 5d364da

In a run by hand, the lint, `go test ./...` and the long suites passed. That run was stopped for lack of time during the race detector's stage, in which nothing had failed. The CI service then passed all of it, in 27 minutes.

## CI on 29e4f1c, on 20 cores of a busy host

The lint, `go test ./...` and the race detector passed. One test failed in the long suites, and it was right.

| failed | cause |
| --- | --- |
| `TestVenuesAndTheirMembersAreNotDeceived` | A bug in the SDK: [sdk-mandate-read-before-its-write](../bugs/sdk-mandate-read-before-its-write.md). |

An earlier run of the lint alone failed to compile, because commits were merged into its checkout while it ran.

## CI on 8b4a074

All of it passed at the first try, by hand in 28 minutes and at the CI service in 27. The 13 tests that mount file systems passed in 5 minutes.
On a fresh clone and two cores, `go test ./...` passed in 9 minutes and the demo in 56 s.

Some drafts and exploratory tests of [the fifth hunt](fifth-hunt.md) failed by their own mistakes or time limits. Not all of their outputs were kept.

## CI on 5c2cae5, on 20 cores of a busy host

The lint, `go test ./...`, the long suites and the race detector passed at the first try. That commit has about two thirds of the fixes of [the sixth hunt](sixth-hunt.md).
For a short while, from 260421f to 79b64fc, test/layout failed on a line with two assignments.

## CI on 06a95ff

All of it passed at the first try, in 27 minutes. On a fresh clone and two cores, `go test ./...` passed in 9 minutes and the demo in 54 s. One of the tests that mount file systems failed, and it was right.

| failed | cause |
| --- | --- |
| `TestWhatWasAcknowledgedOutlivesFullDisks` | A bug in the nodes: [disk-full-merge-called-damage](../bugs/disk-full-merge-called-damage.md). |
