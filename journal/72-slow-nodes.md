# 72: slow nodes

## The problem

Two authorities that were slow, and not dead, made finality and acknowledgements up to seven times as slow, while `status` said that all was well.
A quorum does not need their votes. But they kept their turns as proposer, and clients kept sending them two rows in seven.

## What to measure

| option | judgement |
| --- | --- |
| How long after a block is decided each peer's vote comes | It sees every kind of slowness, and needs no message. But a Byzantine proposer can keep its block from an honest node, which then votes late. Reasoned, not built. |
| A probe and its answer | No third node has a say. It adds messages to an idle network. Reasoned. |
| **Times in the heartbeats that are sent anyway** | As a probe, for about 28 bytes more in each. 49ec826 ignores a heartbeat's body. It does not see a slow disk, so each node reports its own syncs. |

A node echoes the *slowest* heartbeat since its last. One that stutters reads several at once, and the latest would hide the stop.

A node suspects a peer whose round trip and three syncs come to more than twice those of the fifth best node, and 30 ms more. Giving up a round costs about a round trip, so less is not worth it.
Only a node that a quorum suspects is passed over. So three honest authorities must each have timed it at twice as late as two other honest peers.
Liars can pretend to be near, and so lower the mark to those two. Nothing tells that from their really being near. A liar can also pretend to be quick, and then costs a timeout at its turn, as before.

The first version judged by the upper quartile of 32 trips. With 10% loss, acknowledgement p99 stayed at 1.0 to 1.9 s: it seems that the five accusers did not agree for long.
It now judges by the highest eighth, and clears a suspect only by its second worst trip.

## How to pass over

| option | cost of a slow node's turn | judgement |
| --- | --- | --- |
| Treat it as absent | two delays | The nodes wait for each other's prevotes for no block, to no purpose. |
| **Prevote and precommit for no block at once** | one delay (`TestASlowProposersTurnCostsOneDelay`) | Any node may cast those votes, so it works in version 1. |
| Another order of proposers | none | 49ec826 would drop such a proposal as it replays its write-ahead log, and lose its lock. Version 1 would need the other way as well. Reasoned. |

It holds only in the group's first turn at a height, so a wrong judgement cannot stop the log. A node that never proposes would keep stale entries for ever, so it drops them after 5 s.

## Figures

Two authorities and a replica of each ledger were slow, at a round trip of 30 ms, with 600 obligations a cycle (`bench/distance.sh`). Each figure is a multiple of the same run's control, in three runs.
Many clusters shared the host, which slowed the controls after the change, and the first one before it. That flatters those multiples. This is the first version, with the upper quartile.

| | median finality before | after | acknowledgement p99 before | after |
| --- | --- | --- | --- | --- |
| stopped 180 ms in 200 | 1.1, 1.9, 1.4 | 1.0, 1.2, 1.0 | 1.2, 5.0, 3.6 | 1.1, 1.4, 1.1 |
| syncs of 100 ms | 1.8, 2.5, 2.5 | 1.3, 1.1, 1.4 | 1.1, 6.1, 4.7 | 1.2, 1.2, 1.1 |
| 400 ms further each way | 2.9, 3.2, 3.5 | 1.2, 1.4, 1.1 | 1.9, 9.9, 6.5 | 1.3, 1.4, 1.0 |
| 10% loss | 2.3, 3.0, 2.0 | 1.2, 1.6, 1.2 | 1.3, 12.3, 7.8 | 3.4, 2.2, 3.9 |

In one run without distance, median finality was 31 ms in the control, and 50, 43, 54 and 60 in those four cases. Acknowledgement p99 was 128 ms, and 140, 136, 141 and 1,025.

## What is left

- Workers are not timed. A slow worker of a quick authority keeps its members.
- Nodes of 49ec826 are not timed and suspect nobody, so nobody is passed over until a quorum beside it has this release.

## The attempt to break it

Each of these had a failing test first.

- **Liars who posed as near had distant honest nodes passed over.** A heartbeat says for how long its echo was held, so a liar can seem next door to everybody. With a ledger at two sites, one liar was enough.
  It was wrong that nothing tells this from being near: nobody can vote for a new block before it has come. A node now times its own proposals until a quorum has prevoted, and takes the quorum to be no nearer than the quickest of the last four.
  It goes by heartbeats alone only until its first turn. Byzantine nodes that really are near, and vote at once, still count, as honest ones in their place must.
- **A spell that was over named a node.** An idle network has no votes, so four slow syncs stood for a whole cycle, with `status` at 7. A few bad trips stood for half a minute.
  A node is now named only if it shows the lateness afresh, 30 s after it was first passed over. The wait was 10 s.
- **Overheard batches could fill a node's own share of its pool**, and keep its members' entries out. A Byzantine origin may have 50,000 small batches stored, and the share holds under 6,000. They now stop at a quarter of it.

Split views did no harm. With each judge's view of the suspects changing at random, the worst of 45 Byzantine schedules took 0.82 s.
By reading: what a slow node drops from its pool is submitted again, or is built by its peers too; a worker ignores what it overhears; the holds add 4.5 round trips at a cut and 3 at receipts, within promise 9.
A Byzantine origin can begin a block every 15 ms only while a block takes under half of that. Not run: nodes of 49ec826 across distance.
