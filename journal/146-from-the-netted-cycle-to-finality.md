# 146. From the netted cycle to finality

## The problem

In [144](144-the-record-day-in-full.md)'s full run, plain cycles were final after 603 to 688 ms, where the target is 500. With one authority dead and one stuttering, ordering a receipt took 0.6 s.
Drivers seemed to hear of finality 50 to 200 ms late, and cycles with only carried trades had slowed for no known reason.

## The hosts' clocks had drifted

We first printed each step for each host, and not the median. One event, the ordering of cycle 2's cut, was logged at 41 to 175 ms, and each host had the same offset at every step. TitleNet's replicas were 165 to 195 ms apart, and about 8 ms more in each cycle.
In run A, on hosts that had just started, the spread was 20 ms. By the clock of the authority that cast the fifth vote, TitleNet had applied the first plain cycle at about 412 ms.

The drivers' clocks were not logged. But with all clocks synchronized, drivers heard 15 to 33 ms after TitleNet had applied the certificate, and cycles of carried trades took 271 to 411 ms. **So those two riddles were faults of the measurement, and no gain.**
We had suspected the shards' traffic of delaying the council's messages. It seems not to: in a rush, with no proposer late, a cut is ordered 57 ms after it is attested, and 52 in a calm cycle.

## Four changes

### A proposer that owes a vote is absent

We paused one authority and stopped another for 180 ms in every 200, on one host with 30 ms between nodes. The stutterer was [found slow](72-slow-nodes.md) only after 7 s, probably because a node whose timers are late sends one heartbeat a second.
Until then each of its turns took 430 ms: 250 for its proposal, a failed round, the dead node's round, and a block.

| option | judgement |
| --- | --- |
| **Take a proposer for absent once it has owed a vote on a decided block for half the wait for a proposal** | It needs no message and no quorum. A wrong guess costs a round, and the rule that ends such guesses within a height already exists. |
| Accuse a proposer whose turn has run out | Byzantine nodes can make an honest node's turn run out, and it would then lose all its turns. Reasoned. |
| Let a node report how late its timers are | It changes the heartbeat's note, which the last release parses strictly, and only shortens the 7 s. Reasoned. |
| Also precommit for no block at once, as for a slow node | It would save two steps of voting in 25. Not built. |

These are three alternate pairs of ten cycles of 60,000, with 12 s of stuttering, on six cores of a host whose load was over 100.

| | before | after |
| --- | --- | --- |
| the stutterer's turns that took over 300 ms | 7, 4, 4 | 0, 0, 1 |
| its longest, ms | 404, 530, 440 | 224, 277, 308 |
| worst finality, ms | 733, 944, 1,571 | 776, 958, 737 |
| acknowledgement p99, ms | 883, 1,228, 1,628 | 1,094, 1,297, 996 |

**The last two rows show no gain beyond that host's noise.**

### Both receipts go in one block

With synchronized clocks, every large cycle had the cash receipt ordered one block ahead of the bonds', even when both had waited for 300 ms. A block's room is 128 KB and twice the last block, and only its first entry could exceed that.
TitleNet's receipt lists every account that held the fit back, so we inferred that it did not fit. A small block now takes one urgent entry beyond its room.

### A long lock is prepared while it is ordered

For a million legs on a stage of three million, parsing took 22 ms, sorting by member 10, other checks 7, and looking up balances 35. Only the last needs the books. The rest now runs while the instruction is stored and ordered, which takes 20 to 50 ms with most cores idle.
Looking balances up 64 at a time, in a loop that does nothing else, took that step from 38.5 and 38.7 ms to 29.0 and 30.0 (`BenchmarkLockAfterARush`, two alternate pairs on six busy cores).
To look them up in advance too would need them checked again after every deposit, so we did not.

An authority also copied the whole lock, and made all seven shards, to send one fragment. That took 36 ms on one busy host. It now copies only its own fifth, or makes only the parity. We did not time this by itself.

### A late first receipt renews the hold

An authority holds the log for 190 ms after it has netted. In a rush the fifth may net 400 ms after the first, so most holds had run out, and the bonds' receipt waited for the block that the cash receipt had begun.
If the first receipt comes in the second half of a hold, or after it, the log is now held for another 95 ms at most. By the logs of the run below, that should save 50 to 100 ms after a rush. **It came after that run, and has not been measured by itself.**

## On 15 hosts

Each column is one run of three cycles of 30 million, with synchronized clocks. The second is 97a98503, which also has quicker tallies and netting. Each cell has the new issue, a rush, and a rush with faults, in ms, as the median of the hosts.

| | before | with the first three changes |
| --- | --- | --- |
| from the cut's attestation to its ordering | 52, 57, 57 | 52, **171**, 60 |
| TitleNet: from five signatures to ordering the lock | 19, 37, 31 | 24, 48, 44 |
| from then to its receipt | 39, 72, 56 | 27, 44, 28 |
| from the receipt's attestation to its ordering | 110, 105, 425 | 59, 109, 237 |
| finality, as drivers heard it | 484, 1,027, 1,261 | 382, 935, 1,161 |
| acknowledgement p99 in the last 10 s | 349, 1,719, 9,467 | 334, 839, 6,632 |

Preparing a lock seems to slow its storing, so about half of what it gains is lost again. The 171 ms fit a late proposer: one authority attested that cut 107 ms after the others, and it owed no vote, since the log was being held.

## What is left

- **With two authorities faulty, the log made five blocks a second in the rush, before and after.** We had expected over ten. Every vote and every batch then needs all five that are left, and two of those hosts had only an eighth of their cores idle. We did not confirm that as the cause.
- After a rush, the fifth authority has netted only at 620 to 690 ms. All that follows takes 290 to 440.
