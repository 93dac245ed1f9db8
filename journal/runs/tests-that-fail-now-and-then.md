# Tests that fail now and then

## The quick suite and the race detector

The tests of client, protocol, cmd and internal were run on four cores, three to six test programs at once, most of them with `GOMAXPROCS=32`. The new ones that use real time, goroutines, sockets or files were also read for races that they have to win. The runs began on 3704da1. Three tests were wrong, and no fault of the system was found.

### What failed

**`TestAFailedWriteOfLastingRecordsStopsTheNode` could fail its whole package, though every test passed.** It forbids the process to write to any file. But `go test` has the process keep a list of the files that it opens, and writes that list out whenever 4 KiB have gathered. If that fell in the forbidden moment, the package ended with "can't write testlog.txt: file too large". This was found by reading, and shown by 60 runs in one process with `-test.testlogfile`. The test now runs in a process of its own, as its neighbour did. It passed 200 times with that flag, and still fails if the node is not stopped.

**`TestANodesWorkersTakeTurnsWithLongMessagesButNotWithShortOnes` gave up "waiting until all are handled"** under the race detector. It sent each message once. The transport replaces a connection that has been silent for 400 ms, and loses what that carried, as it says it may. The first failure kept no log of the links, but four more runs of the package showed 20 replaced connections that had taken such a message. A message is now sent again if its connection has been replaced, and only then, so one that is lost on a lasting connection still fails the test. So do a limit that is too high, and short messages that wait their turn: both were planted. `TestANodesWorkersShareItsQueues` had the same mistake. These two, and two more that start many workers or fill many queues, no longer run beside the package's other tests, many of which also need their links to last. The package then passed six times under the race detector.

**The script `cancel_waiting` gave its cancellation 30 s while cycles of 500 ms were still waiting to settle.** A cancellation rightly waits for those, and this one said so: "wins unless cycle 87 or an earlier one decides the obligation". The script now waits for the last short cycle first, and the cancellation has the same 30 s. It passed 20 times.

That failure came with eight clusters on four cores, which is eight times what the harness allows. In the same run `venue_files` waited in vain for two minutes for cycle 223: it had read 58 as the last settled cycle, some seconds before a row was saved for cycle 214. It is unchanged, and passed in all four later runs, with two clusters on those cores beside other tests.

### What passed

| tests | runs |
| --- | --- |
| Each package of `go test ./...` that the next row does not name | once |
| client, replica, consensus and transport, shuffled | 3 each |
| client, replica, consensus, apiserver, authority, blob, console, feed, localnet and shards, under the race detector | once, and client 4 times |
| The new tests of consensus, but the two of peers that keep old blocks | 25, and 4 under the race detector |
| The new tests of replica, but the one of a distant newcomer | 24 |
| Those of thin lines, drips and distant peers on a fake clock | 100 |
| The tests that call `synctest.Test`, under the race detector, which [can crash](https://go.dev/issue/78156) on their timers | 10, and six tests of fetching 20 more |
| Power cuts, random faults, and handovers amid those, with 8 seeds each | 6 |
| The property tests, which draw a new seed each time, and 100 cases in CI | 600 cases in archive and blob, 1,500 in netting, 5,000 in check, and 15,000 or more in the others |
| All the scripts of cmd/korvane | 4 |
| The long tests of transport | 2, and those of odd streams and of refusals 15 more |
| The long tests that measure memory or time in client, apiserver, shardrouter, council and intake | 10, 17, 3, 2 and 1 |
| The two long tests of mixed histories in audit | 4 |

The long tests of the simulator and the planted bugs were not run here.

The measurements are far from their limits, or steady. The closest is the council's live heap, at 596 to 603 MiB of the 768 allowed, in seven runs. Key updates took 0.8 s of processor time where 2.6 s are allowed, and a decoy held 24 blocks up for 5.6 s at most, where 15 s are.

## Tests on a fake clock, and their kin

A test of a thin line had passed by luck where it was expected to fail. So the 89 quick tests of client and internal that had been added or changed since 3704da1 were repeated, with `GOMAXPROCS` of 1, 3 and 32.
Of those, 77 ran at least 200 times, and the slowest 30 times. They also ran under the race detector, as did the older tests of fetching. The models of thin lines ran from 1,100 to 6,000 times each, and each `knownbug.Expect` over 1,400 times.
`TestAnOutlookForetellsWhatTheLimitsReject` takes seconds and ran once, and the long tests were left out.

No assertion failed, and no race was reported. Seven batches of repeats ran into the 100 s that the whole batch had been given. In each, the runs that had passed added up to over 99 s, so none had hung.

## The cluster tests

Every run here was made on four cores of a shared host, one cluster at a time. Unless it says otherwise, it was of 3704da1 and the two changes below.

### Three more tests stopped a ledger between a commit and its receipt

The cause is that of [ci-fault-before-a-lock](../bugs/ci-fault-before-a-lock.md). A second reader [has checked](changed-tests-correctness.md#tests-that-failed-now-and-then) these two changes.

| test | how it showed | the new form |
| --- | --- | --- |
| `TestChangesOfRules` | It hung at its first run, unprovoked. It had killed two replicas just after the commit of cycle 67, and waited for an abort of cycle 68, at which no attempt could be made. | `betweenCycles` halts settlement, and has margins held on both ledgers, which answer in order. It then kills the replicas and resumes. The assertions and limits are the same. `try` reads the configuration version again after its first probe, and still demands that the fifth approval raises it by one. |
| `TestRowsWaitForALockThatAnOutageKeeps` and `TestAMarginStormAgainstALockLeavesAHistoryThatPassesItsAudit` | By reading. In a throwaway build whose TitleNet took 400 ms over each commit, the first hung in `lockCash`, which has no time limit. | `lockCash` has a margin of one bond held before it stops TitleNet. Nothing else has changed. It passed on that build. |

`TestChangesOfRules` then passed five times: once plainly, three times beside four busy loops, and once with a ReserveLedger that took 80 ms over each commit.
Beside four busy loops, the first user of `lockCash` passed three times and the second once.

### The seven that timed out at a load average of 456

These are the failures in [the first full run](full-runs-after-the-fixes.md). Cycles settle one after another, so a backlog grows without end once a cycle takes longer to settle than it lasts.
This is the time for each empty cycle of a backlog, from one run of six seconds each:

| busy loops on the four cores | bfd13bc | 3704da1 |
| --- | --- | --- |
| none | 34 ms | 57 ms |
| 8 | 48 ms | 113 ms |
| 52, which is that run's load for each core | 300 ms | 545 ms |

The fix of [known-1](../bugs/known-1.md) added a round trip to each cycle, which fits the doubling. Cycles last 500 ms in test/watch and 250 ms in test/governance, so at that load neither could ever catch up.
Three of the four watch tests printed just that: 364 cycles cut and 169 or 205 committed, or 651 and 414. The fourth waited for `KorvaneCycleLate` to end.
The two governance tests printed no state. They had got through two of their changes in five minutes, which fits, and does not prove it.
Neither was stopped by the race above, for they had not reached it. Beside four busy loops, `TestChangesOfRules` takes 45 to 54 s of its 300.

The junk test has about 95 s in which to order 200 MB, because a replay does not count junk as progress. Here its two runs took 35 and 24 cycles of a second. It was not run at the higher load again.

No limit or cycle length was changed. These tests are expected to fail again on a host that has several times more work than cores.

### What else was read and run

The cluster tests that were added since bfd13bc were read for races, except those that mount file systems. So were most of the older ones in test/byzantine, hostile, office, netting, operators, governance and settlement. No other race was found.

The other runs all passed, most of them only once, which does not exclude a rare failure:

- In test/faults, 29 of the new tests ran with Go's clock moved four hours on, to the afternoon, where a cycle of a day ends on the next date.
- `TestManyDaysWithEveryFeature` ran at 13:13, at 21:14 and across midnight UTC.
- The new cluster tests of test/office and test/hostile ran, and those of test/byzantine that CI runs.

Of the new tests in test/faults, these were read and not run: the two in later_holders_test.go that replace ten nodes, the very thin link, the frames of an unknown type, and the two that keep open bugs.

## Other dates and hours, and nodes that lag

These runs began on c411a3e, on four cores of a shared host. Go's wall clock was moved in a throwaway build of its `time` package. Each test ran once, and all passed.

| tests | the clock at their start |
| --- | --- |
| 34 tests of test/faults that use `tellQuietly` or its kin | 23:59:55 on 31 December 2027. About six of them waited for their turn, and so began after midnight. |
| `TestManyDaysWithEveryFeature` | 05:00 on 25 February 2028, and 21:00 on 25 December 2030 |
| Each script of cmd/korvane | 23:59:57 on 29 February 2028 |
| `TestShortRun`, and `TestDays` | 23:59:40 on 31 December 2027, and 03:00 on 9 March 2028 |
| client, and the short tests of internal/server, console and status | 23:59 on 31 December 2031 |

In another throwaway build, four authorities and two replicas of each ledger applied each new block 60 ms late, so that reads often lagged. All the scripts passed, and so did all of test/office, and five tests of test/governance.
`TestChangesOfMembersAndSecurities` was cut off by the eight minutes that its package had been given. Its cycles of 250 ms took about 380 ms each to settle in that build, and were 93 s behind. That is the backlog described above.

Three mistakes were found by reading and then forced: [two about ports](../bugs/ci-freed-ports.md), and [one about a thin line](../bugs/ci-history-outgrows-a-thin-line.md).
`TestAReplayOfOldBlocksWaitsForNoArchiveFolder` needs a log that has not filled its first file of 1 MiB. It had filled 487 kB.

## The tests that were added last

The new tests that run in one process were each run 20 times with 1, 2 and 32 threads, with and without the race detector, on overloaded cores. The SDK's test of every read against a handover is too heavy for that, and finished eight times.
One run of it failed, by [a deadline that many calls shared](../bugs/ci-one-deadline-for-many-calls.md). One loop of the API server's tests reached the 280 s that it was given after 14 of its 20 runs, all of which had passed. The other two loops under the race detector had taken 247 and 261 s.

## The tests that changed between 5d364da and 8b4a074

These runs were made on four cores of a shared host. The changes were read for races that a test has to win, but for most of those in the tests of pure state machines and of the checker of records.
The new quick tests of client, replica, consensus, transport, pace, authority and localnet then ran 15 to 150 times with 1, 4 and 32 threads, and 4 to 40 times under the race detector. None failed.
The new cluster tests were read and not run again.

### Lists of reservations

A list is believed from three authorities, and so may lack a reservation that was acknowledged a moment ago. No promise forbids that: "Not promised" already said at bfd13bc that a read may lag, and promise 16 orders only positions.
So a test has to allow for it. The SDK's comment and the command's help now say so too, as those of the other reads do.

**`TestAThiefsReservationsAreLimitedListedAndReleased` could fail.** In a throwaway build, each authority that was serving no call of `Reserve` applied the last receipt 3 s late. One run of three then listed 3,072 reservations of 4,096.
The test now waits until every authority has applied all that any had ordered. It then reads each list once, with the same assertions. It passed six times on that build.
Two earlier builds delayed four fixed authorities by 1.5 and by 8 s, and the old form passed on both. The likely reason is that the SDK asks a node last once it has been slow.

**`TestScripts/members` cannot fail so, and is unchanged.** Between its reservations and its lists, a ledger refuses a third. Five authorities have signed that instruction, and so have applied the receipts before it. The other two cannot make three.
It passed twice on each of those two earlier builds.

### A handover that came after the read

`TestOpenAmountsAreReadAgainAfterAHandoverAmidTheLastFigures` has a fake authority tell the client of a handover during a call that the SDK waits for only one second. If the fake was later than that, the handover could come between the read and the test's look at the epoch, and a right answer was called wrong.
This was found by reading. With both delays planted it failed three times of three.
A wrong figure now fails the test at once if the read took less than that second and the handover is known. Otherwise it tries again in a new world, and fails at the thirtieth try.
It passed with the planted delays, 150 times without, and 20 times under the race detector. Without the SDK's second read it fails 20 times of 20.

### `TestChangesOfMembersAndSecurities` under a planted lag

The run [above](#other-dates-and-hours-and-nodes-that-lag) had waited about four minutes for its turn, and was cut off by the limit given to that command before it reached its own. Its cause was the backlog, and the test is unchanged.

| build | cycles | result |
| --- | --- | --- |
| as it is | 250 ms | It passed in 40 s of its 300. |
| Four authorities and two replicas of each ledger apply each new block 60 ms late. | 750 ms | It passed in 77 s, so the lag alone breaks nothing. |
| They are as late with every block, even while they catch up. | 750 ms | It was cut off at 260 s, waiting for a wiped authority. That one could apply hardly more blocks than were made, and in 144 s came from 39 cycles behind to 24. |

### `TestShortRun` on shared cores

It is unchanged. With four cores to itself it passed, and kept them 74 to 92% busy in most samples while its cluster ran. So it has little to spare, and its load does not shrink when settlement falls behind.
Beside four busy loops it failed twice of twice with "gave up waiting for recovery at every node", as it did [beside compilers](../bugs/core-late-deposit-misses-exchange.md#what-it-adds-to-the-lag).

- In the second run that was a plain backlog. Cycles of about a second settled 2 to 8 s apart until the end, when they were 137 s late.
- The first run had the same backlog, and one thing more. About 30 s after two authorities and two replicas had come back with old or empty disks, the last cycle became final, and no other did in the remaining 95 s.
  Its record was deleted before that was noticed, and three authorities' logs show no cause. That it was the same as in the third run is an inference. The second run did not reach that fault.
- A third run dealt only that fault, with two workers at every authority, beside the same loops. It gave up too, and no cycle became final for 136 s. The council's log stood at one height for over 35 s, at the end of which all seven were signing, and each of one cycle's three attempts took 32 to 57 s.
  Within a minute of giving up, cycles settled a second or two apart. So it was no deadlock. [The next section](#why-a-starved-council-takes-so-long-over-a-block) has the cause.

After its cluster has stopped, the test judges its doctored records on all the cores that it may use. That took about 140 s of all four.

### Why a starved council takes so long over a block

The third run was repeated three times, with 29 processes of nodes, while the kernel's account of each thread was read every 5 s. The figures are mean numbers of cores.
The checker's own process also carries every message between two nodes, through its relays.

| the four busy loops | loops | seven council processes | other nodes | checker | threads that wait for a core | result |
| --- | --- | --- | --- | --- | --- | --- |
| in the cluster's scheduling group | 0.68 | 1.03 | 1.82 | 0.39 | 48 | It passed, with about five blocks a second. |
| each in a group of its own | 2.95 | 0.36 | 0.56 | 0.12 | 58 | It gave up. Blocks took up to 44 s. |
| the same, with the fix below | 3.17 | 0.28 | 0.44 | 0.09 | 72 | It gave up. Blocks took up to 50 s. |

Linux shares cores equally among such groups, so four loops can leave the whole cluster one core, where it asks for four. An authority's council process then has a twentieth of a core.
Its profile showed no loop and no one task that took that: the largest shares were system calls, requests and checks of signatures.

The original run was starved like the last two, and from its start. `GetInfo`, which passes no relay and does next to nothing, took a median of 213 ms before any node was stopped, and mostly 0.7 to 5 s during the stall.
In the run that passed it took 13 to 108 ms. Both ledgers' logs crawled as well. The old and empty disks were not the cause: the second repeat needed nine rounds for its first block, before any node was stopped.

A proposal often took 1 to 3 s to arrive, and a round several seconds. Each height begins with short waits, which need several failed rounds to grow that long. So the cause is lack of processor time.
The logs of the timeouts also showed a real bug, which wasted some of those rounds: [log-proposer-only-seems-absent](../bugs/log-proposer-only-seems-absent.md).

## A healthy node that exited with status 0

`TestAReplayOutlivesAnAdmission` failed once, on a host that other work shared: authority 5 ended with status 0 nine seconds into its run, and logged nothing. It was started again and caught up in 174 ms, and no other node was touched. **The cause was not found.**

A node returns without an error only when its context ends, which takes SIGTERM, SIGINT or the end of its standard input. These were ruled out by reading:

- localnet signals only through `os.Process`, which does not signal a reused pid, and marks a node as told before it does. The one signal to a process group, in the test of the guide, is SIGKILL, as is the signal at a parent's death.
- The pipe's other end belongs to the `exec.Cmd` on which the supervisor is waiting, so no finalizer can close it. Nothing that the test's process runs closes a bare descriptor.
- `Serve` and `Node.Run` return nil only once the context has ended. A task's error goes to `Fatal`, which exits with 1, 75 or 78.

That leaves a signal from outside the test, which is an inference. A node now logs which signal stopped it, or that its input closed.
