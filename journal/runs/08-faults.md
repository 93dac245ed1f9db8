# Faults on real processes

`test/faults` plays a workload against 15 real processes, hurts them meanwhile, and holds the record against the
promises. No run has broken a promise. What the runs found were stalls: ways in which a fault cost far more time than
it should, and one in which it cost all the time there is.

All figures are from one 32-core machine that was busy with other work, with a load average of 60 to 340.

## How the tests are built

A test is a story told beside the workload. It waits for a state and not for a time, and then checks that the fault
that it meant really happened. That check failed once: a paused replica "needed no checkpoint", because all that it
had missed was waiting in its peers' queues. The story now waits until the peers have closed the links.

**Knowing the step.** The step that a cycle is at is read from the three logs on disk: is the cut there, has each
ledger the lock, has the council each receipt, has each ledger the commit? Killing everything 0 to 140 ms after the
cut-off hit most steps on one run and few on the next, so the sweep only reports where it fell. `TestCrashAtEveryStep`
leaves nothing to chance: a group cannot order while the links inside it are cut, so it lets one group take one step,
kills all 15 nodes, and goes on. A cycle of two attempts takes 12 crashes.

**The schedule that forked SmartBFT.** With only the links to one node open, that node is the first to have a quorum.
It is cut off once its log is longer than any other. The rest are killed three times, and must decide the same block.

**Pruning in seconds.** Three checkpoints take over 6,000 blocks. The tests of lost and damaged disks therefore run
`test/faults/shortlog`, the same node with a checkpoint every 32 blocks. The long runs and benchmarks use the real one.

## Bugs

| what was wrong | how it showed | fix and test |
| --- | --- | --- |
| A log that had lost its first segment looked pruned. The node waited for a checkpoint beyond the gap, which a bare quorum could never reach without it. | By reading; the test then hung in all three groups. | If peers have no such checkpoint but have older blocks, fetch the log again. `TestALogLosesItsFirstBlocks`, `TestRefetch` |
| Links were dialled five times a second, an answer later than 2 s was thrown away, and each knock began another handshake. An overloaded cluster kept itself overloaded. | On two cores a restart took 21 s, with 12,500 sockets open in the relays. | Knock less often, wait 5 s, one handshake at a time; the relays' buffers start small. The sweep on two cores went from over 220 s to 54 s. `TestASlowPeerIsNotSwamped` |
| Each SDK call dialled its own connection until one handshake was through. | 200 calls made 200 connections. Found after a test process ran out of its 20,000 files. | Two connections a node. `TestCallsShareConnectionsToANodeThatDoesNotAnswer` |
| A restart netted and booked again every cycle since the last checkpoint, and only blocks and records called for one. | A restart of everything took 7.8 to 13.9 s. TitleNet had no checkpoint after 45 cycles. | A checkpoint every 16 cycles. `TestARestartHasFewCyclesToRedo` |
| The log was bounded in blocks, which may have 3 MB each, and refused orders leave almost no record. | By reading. | A checkpoint every 16 MB of log. `TestLongRefusedOrdersDoNotFillALog` |
| A starting node read whatever was in its checkpoints' folder, even a device. | It read `/dev/full` for ever. | Only plain files. `TestFailedWritesStopANode` |

Tests that were wrong themselves, besides the pause:

- `TestSkewedClocks` asked two replicas whose clocks were a day out for their final balances. Such a node must refuse
  every pass. The skew is the same, and those two clocks are now put right at the end.
- `TestCrashAtEveryStep` looked for a gap between cycles by opening the council's links for 100 ms at a time, so a
  backlog could never clear. Slow clocks now hold the cut-off back, and a turn grows if a whole round takes no step.

## Long runs

    go test ./test/faults -run LongRandom -v -timeout 1h -long 480 -seed 2

Each has 480 cycles of a second and a million `messy` rows. A fault is one node killed, paused, wiped or rolled back,
or one partition. Every promise was kept, and no node crashed.

| code | seed | faults | obligations | finality p50 | worst |
| --- | --- | --- | --- | --- | --- |
| before any fix | 1 | 1,240 | 970,080 | 507 ms | 92 s |
| before the fix to dialling | 1 | 1,240 | 970,080 | 438 ms | 123 s |
| after the last fix | 2 | 1,282 | 970,080 | 69 ms | 8.1 s |
| c4a84ab, after the work on speed, on a quieter machine | 3 | 1,229 | 970,080 | 36 ms | 1.4 s |

The two long stalls came while the load average was over 200. They are probably the dialling storm, but their logs
did not prove it. Seed 2 was also begun before that fix, on seven cores, and stopped after 100 s with 195,000 rows
answered. After it, on ten cores, 213,000 were answered by then, which is the pace at which they are sent.

## Time to recover

    go test ./test/faults -run '^$' -bench Resume -benchtime 1x -v -timeout 1h

It sends 40,000 obligations every 5 s, 60 times the brief's pace, right through each outage. The times are in seconds,
until both ledgers apply a cycle that was held up, and in brackets until they have applied all such cycles.

| | target | first run | 9 cores, stopped early | after the fixes, 16 cores |
| --- | --- | --- | --- | --- |
| four authorities away for 5 s | 3 | 2.15 (2.49) | **3.47** (4.05) | 2.45 (3.29) |
| a ledger away for 5 s | 3 | 0.22 (0.38) | 1.31 (2.52) | 0.75 (1.09) |
| four authorities away for 60 s | 3 | 0.42 (0.83) | 2.41 (11.08) | 0.81 (1.56) |
| a ledger away for 60 s | 3 | 0.92 (4.50) | | 0.81 (1.36) |
| everything restarts, three times | 5 | **9.17, 7.77, 13.90** | | 0.99, 1.48, 1.62 |

The load was 100 to 140 during the first run's restarts and 70 to 85 during the last's, so not all of that gain is the
fixes'. A short split of the council is slower to heal than a long one, and has the least room. The cause is not known.

It was run once more on c6015e7, after the work on speed, on 24 cores with a load of about 15. Four authorities away for 5 s
and for 60 s took 0.19 and 0.67 s, a ledger away for 60 s took 0.69 s, and three restarts took 0.86, 1.97 and 1.63 s.

    go test ./test/faults -run '^$' -bench AfterADay -benchtime 1x -v -timeout 1h -day-cycle 1200ms

It was run once, before the fix to dialling: 11,520,576 obligations in 289 cycles, and 3.0 GB on each authority.

| after each quarter of the day | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| the council's log, MB | 12.6 | 18.3 | 11.7 | 8.7 |
| TitleNet's log, MB | 16.6 | 17.5 | 14.4 | 19.0 |
| ReserveLedger's log, MB (too short yet to level off) | 3.5 | 4.8 | 6.2 | 8.5 |
| one authority restarts, s (the first three under 33,000 obligations a second) | 1.04 | 2.90 | 3.78 | 0.86 |

At the end of the day everything restarted in 1.04 and 1.29 s. A wiped authority had caught up after 14.2 s, and after
14.4 s had signed a cycle and a retry of the day's first obligation in a bare quorum. A wiped TitleNet replica took
0.7 s. The target is 30 s.

## Limits

- A compressed day has its obligations in large batches. At the true pace most would be a batch each, and a wiped
  authority would fetch millions of small blobs. That was not measured.
- A wiped node fetches all history, and a checkpoint names every volume, so both grow with the days.
- A node whose checkpoint and index are sound is ready before it has looked at its old batches. The scrub repairs those.
- A failed write is made with a limit on file size and with `/dev/full`, and a failed sync with `/dev/null`. No file
  system is really filled, and killing a process does not drop unsynced writes.
- On two cores the tests take over ten minutes in all. Give `go test` `-timeout 1h` there, or the last are skipped.
