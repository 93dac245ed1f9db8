# A member's back office

Members could ask only about an obligation that they could name, and read only recent positions. They need a feed, funding,
cancellation and statements. None may cost finality anything, or intake anything for each obligation, and no node is believed alone.
Most of the options below were settled by reasoning, and say so. The figures are at the end.

## Cancellation

- *An entry for the council, like a reservation request.* Not built. The council does not know identities, so it would have to ask
  the shard, which may be on another machine, in the middle of a block.
- *A new kind of batch and statement.* Not built. Witnesses, workers, editions, tapes and the SDK's hedging would each need a second path.
- **A row like any other, with a flag and a digest of its own.** Only `Shard.answer` and the council's list of what is due differ.
  Workers, governance and audit were written at the same time, and needed a few lines each for it.

A cancellation can overtake its obligation, since the two may go through different authorities. Refusing it as unknown gives an answer
that is false a moment later. A tombstone would have to be looked up for every obligation. So it **saves the obligation and strikes it**:
both parties have signed those terms, and the late copy finds an ordinary saved identity.

The acknowledgement cannot say who won, because intake never waits for settlement. But once cycle n-1 is committed the result is fixed, so
the SDK answers at once in the usual case, and does not make a member wait five minutes for cycle n.

The simulator cancels trades that are on their way, due, carried and settled, and catches two planted bugs in it.

## The feed

- *Index by member at intake.* Not built: two more writes for each obligation at all seven authorities, whether or not anyone reads.
- *A stream from each authority.* Not built. Every feed would wake at the very moment of a commit, and the SDK would have to align seven streams.
- *Signed pages.* Not built: a round of attestation for each member and cycle.
- **Pages that are a function of the request**, taken from any three. The cursor names a place in the log's order, not in a node's memory, so a
  change of node is no event at all. Intake writes one more small record for each batch: its hash, and the rows that saved nothing.

The index is of what was *saved*, not of outcomes. So one index serves the open cycle for funding, that cycle's outcomes, and the later
cycles into which its obligations are carried. At 30 million it is too large for memory, so it goes to a scratch file in runs of 8 MB,
with a checksum on each member's part. Callers build it a batch at a time, on a quarter of the cores, and not from just before a cut-off until
250 ms after, or up to 5 s if the council is still busy. The SDK sleeps through that time as well, and then asks at a random moment.

## Funding

The open cycle differs between honest nodes, so they cannot agree on "now". The SDK first pins a batch, the third highest of five answers,
and then asks as of that batch. Positions had the same hole, which we saw only when the guide's test ran on a starved machine: a
new client's first read is true but of any age, and a lying replica could choose it. They are now pinned by the second highest of three.
`Position` gained `reserved`, because what a cycle in progress has locked is there for those very obligations, and margin is not.

## Statements

A ledger's readable past is a few cycles in memory, and it kept neither legs nor postings.

- *Work balances out from the feed.* Not built. Then a statement reconciles by construction and shows nothing, and it lacks deposits.
- *Write all balances each day.* Not built: millions of accounts in one block, and a cycle's statement would read back up to 288 cycles.
- **A journal by member, and each member's balances every 64 cycles, by turns.** Postings are written as they happen. A cycle's legs are
  written after its receipt has been announced, without the ledger's lock. The next block or snapshot does it if nobody has, so it is deterministic.

ISO 20022 holds 18 digits and we have 19. To refuse would leave a member with no statement, and to round would be wrong. So quantities use
the token unit, and cash is split in two: [STATEMENTS.md](../docs/members/ISO20022.md). A reader that takes only the first of two balances is out by less
than one unit of currency, and only above 10^16 units.

## OpenAPI

The usual plugin for Connect could not be had, so `api/openapi` is our own, in 160 lines. kin-openapi 0.153 found its output valid, once, by hand.

## Figures

All are from one 32-core machine that other work kept at a load of 60 to 260, with four cores allowed to each process. So they show
that it works, and say nothing of what feeds cost finality. On a quiet machine they cost it nothing that we could see, and each authority
8 to 10 µs more for an obligation: see [PERFORMANCE.md](runs/performance-of-version-1.md).

| | |
| --- | --- |
| indexing (`BenchmarkIndex`) | 816 ns of one core, and 61 bytes of disk, for each obligation |
| 600 feeds, 6 cycles of 40,000 at 5 s | all agree with the statuses; a cycle is whole 752 ms after its cut-off, p99 1,335 ms |
| 6,000 feeds, a cycle of 1,000,000 in 2 shards | all agree; whole after 1,592 ms, p99 5,670 ms; an authority peaks at 610 MB |
| one member's CSV of 100,000 trades | sign 0.7 s, countersign 1.3 s, submit 2.9 s, funding 1.3 s, a day's statement in four formats 1.3 s |
| cancellations raced while nodes were killed and wiped | 880, of which 388 lost; answers, feeds and ledgers agreed on each |

Feeds have not been run at 30 million. By the first row that is 25 s of one core and 1.8 GB of scratch file for each cycle, over all of an
authority's shards, which keep `carry_cycles` + 3 of them. One member's pages are read one after another, so a dealer with 14 million outcomes
needs 3,500 round trips a cycle. It would keep up with five minutes only if each took under 85 ms.

At a load of over 1,000 the tests on real processes failed by their time limits: an empty cycle took 4 s, and one was due every 0.4 or 1 s.
No limit was changed. The same run showed two real faults, which were fixed: the stale positions above, and a statement that was refused for a cycle
which the member had just been told was settled, because the ledgers had yet to apply it.
