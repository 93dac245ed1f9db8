# Replacing nodes

Keys get stolen and operators leave, and until now the fifteen nodes of the genesis were there for good. Three things hang on
their keys: the logs' votes, the links, and every attestation. Each must change without a stop, and without a moment at
which two honest nodes disagree about what counts.

## The handover

Seats stay, and one changes at a time. The amendment goes to both ledgers, each checks the issuer's consent for itself, and with
both receipts in, the old council signs a *handover*. That proves itself, so logs, workers, strangers and the SDK all check the same thing.

| option | why it lost |
| --- | --- |
| the council's machine tells the log when to switch | The log never waits for a machine, so the height would differ from node to node. |
| a ledger switches at the instruction | While the other ledger is away it would need five of the six who stay, though the old roster is meant to serve. |
| a step of its own for the roster | We wrote it, and took it out: the amendment is already such a step. |
| a change of address alone | We wrote that too. Consent can then be replayed, which took a counter. With three new keys each time it cannot. |

## The epoch is not signed

A statement used to hold its epoch. But statements are the machines' output: they are chained into the proposal, and kept in records.
To attest an old one again would have made another statement, and every share in flight at a handover would have been void.

Now the attestation names the epoch, and a share is good wherever its key has the seat. A handover costs a tally one signer's shares.
Whatever needed them is asked for again by the same repair that makes up for lost messages. A log ignores the epoch that an entry names, and verifies it under its own.

The price is in evidence. Anyone can move an honest share into an old epoch, and set it against a "quorum" of three retired
keys and two liars. A node that is convicted stops itself, so that would be a way to stop any of them. A quorum now convicts only if
three of its signers (two, for a ledger) still hold their seats. To have signed both convicts for ever.

## In the log

A handover counts as the first entry of a block, so a liar's block costs one check. CometBFT's validator updates do the rest, two blocks later.

- **Which block was it?** A later copy of the handover, in a block with a good commit, would tell a rebuilding node the wrong height. So
  each header's app hash is its epoch, and only one block has both the old epoch and the handover. Those blocks are never pruned.
  A new app hash also makes CometBFT decide the next block at once, which an idle log needs.
- **Whose turn is it?** CometBFT gives a newcomer a low priority, which no header covers, and we store no state. We put the new set back in plain turns.
- **Retired keys can sign old blocks.** Two of them and one liar are a quorum of a ledger's genesis. A fetched block whose commit has too few
  signers who still serve is therefore taken only from more peers than could lie. That triples the fetching of such blocks in the council.

**A wrong guess: one link for each seat.** The old holder must vote on two more blocks if another node is down, so at first a node kept its link to
it until its own log had passed the change. A wiped node has passed nothing. It dialled the retired holder, lacked the newcomer, and with one other replica down
had too few peers to bear each other out. `TestRetiredKeysCannotRewriteHistory` hung for its 90 s. Now the seat always leads to the latest holder, and
the retired one is an extra *guest*. Its votes count for its own blocks, and its word counts for nothing.

## Finding out

A node that missed a change has no link by which to hear of it, and nobody knows a newcomer's key. So the peer port gives its handovers to
anyone, before TLS. The SDK reads an epoch in every response, which costs no call, and asks a whole group when it has not heard from a quorum in 30 s.
It waits half a second for that at most, so that three authorities still suffice for a read.

Nothing helps somebody who has only the genesis against five keys of one past council. A genesis file can therefore carry handovers.

## Measured

All on a shared 32-core machine that was very busy, so pairs were run side by side, and only the differences mean anything.

| with no change under way | before | after |
| --- | --- | --- |
| `BenchmarkLatency/7`, p50 in ms, three pairs, load about 140 | 7.7, 9.3, 8.0 | 8.0, 9.5, 8.1 |
| an authority's CPU for 200,000 obligations, without and with the node's part, load 200 | 9.0 s | 9.0 s |
| finality in that run, p50 | 425 ms | 457 ms |

A second pair of replays met a load of 900, and both had a median finality of over five minutes. **There is no figure from a quiet machine.**

| 50 cycles of a second, load 139, from cycle 13 on, first attempts only | no handover | after three |
| --- | --- | --- |
| cut-off to finality at one authority, median and p90 | 82, 171 ms | 81, 213 ms |
| that authority's CPU | 24.3 s | 24.3 s |

In a run of 13 cycles with three replacements (load 130), one authority knew each handover 33 to 66 ms before its log had ordered it. The first
retired process stopped 0.4 s after it heard. Newcomers were ready 0.9 to 1.6 s after they heard, with 112 to 586 blocks of history. Most of that was a
second's pause after the test's relay had led to the old key. The worst finality was 190 ms, and the p99 wait for an acknowledgement 109 ms.

## Tested, and not

The simulator has a mode in which two to four seats of one group change amid all its faults, and lying proposers sign with the retired
keys. It catches both bugs that we planted. There all nodes hear of a handover at once, so nodes that hear late are tested only on real processes.

Seed 22 of `TestHandoversAmidRandomFaults` hung. It had announced a handover before the last newcomer had caught up, and wiped a third node, so
one replica of four had the history, and the others rightly would not take doubtful blocks on its word alone. The test now waits, as an operator must.
**Nothing enforces that wait**: motions that replace three replicas of a ledger in haste can stop it. ([A review](runs/25-reviews.md) has since paced the handovers.)

Not tested: a retired process that stays up and lies, on real processes (its keys and the SDK's side are); a handover at the Market tier; separate machines.
A newcomer cannot fetch history before its handover, so with a long history its seat is a fault for as long as a rebuild takes.
