# 87 Covered confirmations

## The problem

A group that went back within a second of a confirmation [lost it unnoticed](bugs/heads-last-second.md). Intake must still go on while no ledger is in reach.

## Options

Only the last was built, and its cost was not measured.

| option | why not |
| --- | --- |
| Confirm nothing without a kept head | Intake would stop with the ledgers. |
| Each authority holds back its share of an acknowledgement | Every node would need a round for every block. It would only stop a Byzantine origin from answering early. |
| Keepers answer before they save | A power cut at the keepers would lose the head too. |
| **The node that answers a write waits until keepers have saved** | Chosen. |

The node asks its peers to sign its tip at once, and at most every 40 ms. A peer signs each new block at once, and anything else in its turn, so a flood buys one signature a block. A keeper saves at most every 20 ms.
The answer leaves when a quorum of one group has saved, or every keeper in reach has. After 3 s without that the node logs a warning, and waits no more until keepers have caught up.

## Limits

Reads do not wait, but for that of a ledger transaction's result. So one can show a write up to a second before it is covered.
What is confirmed while no keeper answers is not covered, nor is it [until a quorum of them has answered](bugs/few-keepers-no-cover.md) since the node's start. Members' own confirmations could close that gap, but an acknowledgement names no ancestor, so it cannot be told from a rehearsal's. That was not built.
