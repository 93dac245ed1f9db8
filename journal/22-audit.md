# The audit, members' proofs, and nine separate operators

Every figure here is from the 32-core machine while others were using it. Its load average is given with each, and
`bench/run.sh audit` times a whole day.

## The problem

An auditor must check every signature, netting and digest from the genesis, and a changed byte must fail. But nothing held
the history. Logs are pruned. A machine's records hold what it decided and not why: no cut, no deadline, no order's signature.
And a netting depends on just which receipts the council had at that moment, so it cannot be made again from obligations alone.

## What is kept

| option | why not |
| --- | --- |
| Never prune the logs | They hold whatever a lying proposer put in them. A rebuilt node has no early blocks. The auditor would need CometBFT's formats. |
| Export the volumes of records, and check them against each other | The inputs are not in them. The checker would be a second council, to be kept in step with the first. |
| **A tape of each machine's entries** | chosen |

Only the last was built. A tape is a few lines in the follower, after it has announced its output, and lives among the machine's
records, so checkpoints, rebuilding, the scrub and the archive folder all serve it unchanged. Amendments, cancellations, rosters,
workers and legs in pieces all arrived while the audit was being written. Running the real machines followed most of that for nothing.
The audit itself had to learn of cancellations, of editions' keys, and of handovers.

With tapes, 2 million obligations cost each authority 37.9 to 38.7 µs apiece, against 38 before. The export was 342 MB for the
shard, 3.8 MB for TitleNet and 0.7 MB for the rest, and took 1.7 s over loopback.

## Where an export ends

Each entry has its own signatures, but that does not stop anybody from dropping the last few, or a refused order from the
middle. Hence the chain, and a quorum's signature on its end. The anchor is signed on request, so it costs nothing until then.
The price is that an export needs a running quorum. One node's folder is not enough.

One anchor for a whole group would need its processes to agree on a height, and a shard may be in a worker. So each tape has
its own, and they are taken in order: the council, then its shards, then the ledgers. For each, the exporter asks a quorum how long the
tape is, and takes the longest that a quorum will sign. Whatever the council had taken was signed by a quorum, and any two quorums share
an honest node, so the later tapes reach far enough. A node that claims too much costs ten seconds, and is then asked last.

An attestation's epoch is not signed, and the same five signatures often hold in two epochs. So one byte of the header could
have changed unnoticed. The header therefore has exactly as many handovers as the epoch says. The test flips the lowest bit of every
byte, which is the change that finds this.

## Running the same code is not an audit

A bug that all nodes share is in the audit's machines too. So it keeps books of its own, from the batches and from what the machines
put out. Seven bugs are compiled into both the nodes and the audit, and each is named: a cent added to every obligation, an identity
forgotten, a cancellation ignored, what was carried dropped, a commit on one receipt, and a draw that pays nobody or the wrong member.

Every fault test that plays a workload now ends with an export and an audit. On the first such run all passed but one: the test in which
a whole ledger signs false receipts, where the audit named the first of them.

## Speed

Signatures are three quarters of the work, and are checked on all cores ahead of the machine, half a megabyte of tape at a time.
A shard's machine is one thread, and that sets the time.

| 2 million obligations in one shard | wall | CPU | peak memory | load average |
| --- | --- | --- | --- | --- |
| records in Go maps | 8.8 s | 57 s | 1.06 GB, growing with the history | 14 |
| **records in the node's own archive, in a temporary folder** | 7.5 s, 8.9 s | 57 s, 59 s | 0.86 GB, 0.89 GB | 27, 35 |

That is about 4 µs an obligation, so a day of 11.5 million should take 45 to 50 s.

A compressed day has batches of a thousand. In a real one, members who send each trade as they make it would give most obligations a
batch to themselves, with five more signatures. `go test ./internal/audit -run NONE -bench Trickle` makes 200,000 of those, at 605 bytes each:

| | CPU for signatures | the shard's thread | load average |
| --- | --- | --- | --- |
| each attestation by itself | 189 µs | 10.5 µs | 74 |
| **a stretch's attestations in one sum** | 85 µs | 9.3 µs | 76 |

These are from profiles, because the machine was too busy for wall time to mean anything. By the second row such a day would take
about 105 s in one shard, and less in several. No whole day of that kind has been run.

## A member's proof

A proposal's digest does cover every obligation, but by a chain of hashes, and a flat hash of those left out. To show that one is in
the first and not in the second would take the whole list. Trees in their place would add hashing to every cycle, on the way to
finality, for the sake of proofs that few will ever want. And a path gives no more assurance: it too rests on five signatures.

So the authorities sign the conclusion itself, when a party asks. It is a function of the log, so they can at any time. The price is
that they must still remember the identity, which they do for the window of trade dates. The certificate and the handovers go with it.
Amendments need not: it names members and securities in words, and is signed by nodes.

## Nine operators

Descriptions are not signed. A signature would show that somebody holds the key, but not that it is the right somebody. What protects
a party is that it looks for its own keys in the genesis whose hash all have compared, so `korvane join` insists on both.

`TestNineOperatorsRunANetwork` does it all through the program, each party in its own folder. One load driver signs for the members and the
issuers, through links to their key files. It took 42 s at a load average of 125, and 76 s at 336.

## A whole day

On a quiet machine of 32 cores, a day of 11.5 million obligations in one shard (1.9 GB) was audited in 78 s, and another in 83. A projection from
2 million had said 45 to 50. The audit used only four cores on average, so what is serial in it is the limit.
