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

## What is left

- Workers are not timed. A slow worker of a quick authority keeps its members.
- Nodes of 49ec826 are not timed and suspect nobody, so nobody is passed over until a quorum beside it has this release.
