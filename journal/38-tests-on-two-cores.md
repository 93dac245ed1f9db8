# 38. Tests that pass on two cores

On two busy cores `go test ./...` took 41 minutes. 24 tests failed, 21 of them for want of files at a limit of 20,000, and the harness skipped 30 for lack of time.
All figures here are single runs, on two or four cores of a 32-core host whose other cores were busy.

## Keeping the long suites apart

| option | why not |
| --- | --- |
| `-short` | The plain command would be the long one. |
| A flag or a variable, and `t.Skip` without it | A newcomer would see over a hundred skipped tests, and would still compile them. |
| Smaller workloads on a small host | The same test would then mean different things on different hosts. |
| **The build tag `long`** | Chosen. Its cost is that vet and the linters must be given the tag too. |

The tag is on the suites of real processes in `test/`, on the tests that compile a copy of the code for each planted bug, and on five of the simulator's seven kinds of run.
[test/long](../test/long) runs them in two stages, so that no cluster shares its cores with a compiler. Their limits, workloads and seeds are as they were. The attack with
400,000 obligations, which needed a flag of its own, now always runs with them.
The plain command keeps every other test, with the clusters of `cmd/korvane` and `internal/lab/replay`, and gains [test/settlement](../test/settlement).

The harness now allows one cluster for every four cores, where it allowed one for three, and one for every 3,000 files that the process may open. It never skips a test,
and never lets one go ahead without a place.

We ran the plain command on a fresh clone of commit 1629950, as an ordinary user, on two cores, with a hard limit of 4,096 open files, and with empty build and module caches. It passed in 7 min 37 s, downloads included.
The slowest package took 94 s. An earlier run, which still had all of the simulator's runs, passed in 7 min 56 s.

## What used up the sockets

The relays did. They carry the traffic between nodes so that a test can cut it, and all 178 of a cluster live in the test's own process. At rest each holds a listener and both ends
of two connections, which makes 890 sockets. The SDK was not the cause, since it keeps at most two connections to a node.

A node that hears nothing from a peer for 400 ms dials it again, repeats that every 600 ms, and keeps each attempt open for 5 s. That is about nine attempts on each lane, which is little for one node.
But on a starved host every peer seems silent, and the relays held two sockets for every attempt of every node.

A relay now accepts two attempts for each process that dials it. The rest wait in the kernel's queue, where they cost no file. We left the nodes' dialling alone, because it is
what heals a real link quickly. Resetting the surplus attempts would have been simpler, but a cut link must be silent.

| most sockets in the test's process | before | after |
| --- | --- | --- |
| three nodes cut off and five paused, for 7 s (`TestRelaysHoldFewSocketsWhilePeersAreSilent`) | 2,848 | 1,138 |
| `TestShortRun` on two cores, sampled every 3 s | 10,166 | 2,521 |
| `TestShortRun` on four cores | not measured | 1,556 |

Reading the relay also showed a leak. If both ends of a connection died with data in flight, each direction waited for the other to close it, and two sockets stayed open until the cluster ended.
`TestARelayClosesAConnectionWhoseEndsBothDiedDuringACut` hung on the old code.

## Why TestShortRun did not recover on two cores

Its load is more than two cores can carry. It runs 21 processes with a cut-off about every second, and its client offers the same load whatever comes back. "Recovery" can mean that every node has settled the
cycle that has just closed, which never happens while cycles close faster than they settle.

| on two cores | council's height | cycles closed | cycles settled |
| --- | --- | --- | --- |
| old relays, after 2 minutes | 18 | 78 | 2 |
| new relays, after 2 minutes | 45 | 114 | 4 |
| new relays, after 4 minutes | 234 | 236 | 51 |

So the network was not stuck. In the last two minutes it settled 47 cycles while 122 closed. Retries made the start much worse: with the old relays 270 calls of `Submit` succeeded, and over 12,000 timed out or were
turned away. Our first guess was a storm of TLS handshakes. A profile of all nodes showed no one cost: dialling took 7% of their time, and checking signatures 9%.

On four cores the unchanged test passes in under two minutes. It is in the long suites, which refuse a host with fewer. That a network under too much load is slow to work off its backlog is true of the product too,
and this change does not mend it.

## Two tests that were wrong

`TestCyclesSettleInAFlood`, once called `TestCyclesSettleInASwamp`, ended by waiting for every replica to catch up, and that included the two that were flooding. No promise covers a Byzantine node's own progress.
The replay now excuses those two from the wait and from the final balances. All six honest replicas must still catch up and match the books. We did not kill the two instead, since that would end the attack early,
and the check would then allow any number of attempts.

`TestCancellationsRaceSettlementWhileNodesFail` wanted a buyer's and a seller's feeds to be identical, though only the short member is now told the amount of a shortfall. It now checks that, and compares all the rest.

## What is not known

We did not time the long suites as a whole. Three of them failed once on a host that was overloaded by other work, before the harness gave each cluster four cores: `TestFailedWritesStopANode`,
`TestJunkIsNotKeptAndItsProposerIsReported` and `TestAFloodStarvesNobody/retries`. Each then passed once on four cores of its own, which does not show that they are sound, so they were looked into separately.

## The race detector

`go test -race -short` of the consensus package was once seen to take 515 s on four cores. We could not repeat that. The package does not heed `-short`, and as [.ci/race](../.ci/race) runs it, it takes 140 s on two cores,
against 100 s without the detector. The likely cause is a run without that script's `GORACE` setting, which [entry 2](02-engine.md#why-the-race-detector-stalled-the-log) explains. Four of its tests took 43 s without the
setting, with 22 s in the kernel, and 28 s with it, with 4 s in the kernel.
