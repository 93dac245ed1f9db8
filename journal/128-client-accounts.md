# 128. Client accounts

A dealer listed `HOUSE-1` and `CLIENT-1` for its one membership, and a sale from `CLIENT-1` delivered 700,000 of the firm's own bonds.
A second membership kept them apart, but needed a second gateway, and gave the firm a second share of every limit.

## What an account is

| option | verdict |
| --- | --- |
| A label on sides and transfers, with bonds netted by member and label | Reasoned. It changes the signed row, both ledgers' accounts and every stage of netting, and a plain trade pays for that. |
| **An ordinary member with an owner** | Built. No row, leg, proof or statement changes, and the last release's programs skip the one new change. |

The price is cash: a model needed 1.70 times as much with four accounts for each firm, so firms must lend to their accounts. Netting still counts members, which is why a firm may have only 16.

## Counting by firm

| option | verdict |
| --- | --- |
| Always count under the owner | Right for a cycle's counts, since owners change only at a cut. But a place is held for days, and after a move its release would be taken from the wrong firm. |
| Always count by member, and add up on each read | Right after a move, but up to 17 loads for each party of each row, and a shard's highest count would no longer bound a firm's. |
| **The first for a cycle's counts, and the second for places, sides and reservations** | Built. No snapshot changes. A plain trade costs one comparison for each party. |

Five alternating runs of `BenchmarkStages` on four cores of a busy host, before and after, in nanoseconds for a shard to save a row. They show no cost, and could hide one of a fifth. That network has no accounts.

| | before | after |
| --- | --- | --- |
| signed | 424 to 448 | 282 to 424 |
| a venue's | 105 to 163 | 113 to 163 |

The audit held a member's open dated trades to the whole limit. A move can leave a firm over its part in one shard while another shard rightly admits more, so the audit now counts in each shard.
That is stricter, and the same false alarm could have followed a lowered limit.

## Suspension

The council finds what a suspension rejects by going through old amendments. Asking the latest version for the owner's accounts would have spared an account that had moved away since, and struck one that had come since.
So each configuration version records whom each amendment covered. A move to a suspended firm is refused, which leaves no other way to become suspended.

## Keys

The design derived an account's key from the firm's seed. That was not built:

- A key in a token has no seed. Deriving from a signature would put the accounts' keys in memory, outside the token.
- A new key for the firm would have changed all 16, and a stolen seed would have outlived its own replacement until each was replaced too.

So each account has an ordinary key file. A move must replace the key in the same motion, or the old firm would keep control.

## Runs of the independent check

Nine simulated seeds passed. Six of them enacted an owner, and three went through the whole story.
Two runs on real processes, with cycles of 1 s at 600 and at 100 trades a second, gave up waiting for a backlog to settle. The host was overloaded: the log made about four blocks a second from the start, and half the cycles settled.
8de6182f, which has no accounts, failed in the same way at 600. A run with cycles of 3 s, 30 trades a second and only pauses passed, with accounts' trades settled, cancelled, short and suspended.
