# Leaner rows

At 60,000 a second, an obligation cost each authority 39 µs and 257 bytes, of which its two signatures were 22 µs and 128 bytes. The aims were 0.8 of
that time and 175 bytes for rows that both parties sign, and a quarter of the time and 60 bytes for rows from venues. A venue's row has no signatures,
so everything else had to come to under 10 µs. [PERFORMANCE.md](runs/performance-of-version-1.md#what-an-obligation-costs) has the results.

## Where the bytes were

The terms were on the disk five times. The batch had them by name. The index entry and a record of what each batch had saved had them by number,
and each record was stored both in a volume and in the index.

| part | before | now | bytes a row now |
| --- | --- | --- | --- |
| the batch | names, and the date in every row | numbers, flags for optional terms, and the signatures at the end | 19 from a venue, 147 signed |
| an identity's record | the whole identity, its position and its terms | the date, 40 bits of a hash, and the row's number | about 9 in the volume, by its format, and 10.4 in the index |
| what a batch saved | every row's terms | an offset and a checksum for each 32 rows | 0.5 |

The generator's trade ids have five to eight characters. Each further character costs one byte, once, so with ids of 16 a signed row is over its 175.

Volumes and runs are front-coded: a sorted record leaves out what its key shares with the one before. That is what makes a 10-byte key cost three bytes.

## The index

| option | verdict |
| --- | --- |
| **A short key, first come first served, and the whole identity for whoever comes second** | Chosen. It is deterministic, so volumes stay comparable by hash. A search takes at most two lookups, however many identities share the key. |
| A hash with a secret key at each node, and an index derived from the batches | Reasoned. Nobody could grind it, and the volumes would lose their 9 bytes. But it is a second kind of index, with its own recovery, and a rebuild would parse every batch. |
| A hash long enough to need no check | Reasoned. A conflict must name the terms that differ, so the entry would hold those too. |
| 32 bits | Reasoned. It saves two bytes, and a fifth of new rows would hit falsely once a shard has a billion for one date. |

A hit must not read its whole batch. A member could otherwise send 4,096 retries, each from another batch, and hold the shard for seconds. So the shard records a checksum
for each page of 32 rows, and the blob store reads that page alone. A page that fails its checksum is fetched again with its batch. `TestDamagedFiles` retries old rows after damaging every segment.

A blob can reach cold storage while its identities are still remembered, for example on a node that was rebuilt. The first hit then copies it back.

The shard asks the filters about a whole batch at once, one run at a time, as [entry 4](04-storage.md) suggested. `BenchmarkRetained` fills one shard with 12 million rows
among 6,000 members and 100,000 securities. Old and new ran side by side on a busy host, with the making of the batches left out of both.

| | d4ae1c5 | now |
| --- | --- | --- |
| a new row in an empty shard, µs | 2.9 | 2.3 |
| a new row after 11 million, with all merging, µs | 9.4 | 2.8 |
| a retry of one of the oldest, µs | 15.9 | 13.3 |
| a lookup of a row from anywhere, µs | not measured | 16.7 |
| the index, bytes a row | 54.2 | 10.4 |
| a restart with a full cycle open, ms | 299 | 19 |

A restart is quicker because members' counts against their limits are now in the snapshot. Before, it read the whole open cycle to count them.

## Blocks cost more than rows

We guessed that leaner rows would be enough. They were not. With only 1,000 rows a second, in 80 calls, an authority still used over a quarter of a core, which at 60,000 a second is
half of the whole budget for a venue's row. Nearly all of it was for each block or batch: votes, syncs, wake-ups and the five signatures on a batch.

So there are now fewer of both while rows stream in. A shard's batches leave every 30 ms, clients use the same origin even when there is one shard, and batches alone begin a block only every 40 ms.
The first 32 blocks of a run are not paced, and any other entry begins a block at once. We built the program with and without those three, and played one workload from venues on a quiet host.

| | µs an obligation | acknowledgement p50, p99, ms | finality p50, worst, ms |
| --- | --- | --- | --- |
| not paced | 20.8 | 28, 97 | 63, 72 |
| **paced** | 9.9 | 63, 142 | 73, 93 |

That is one run of each. Finality was 10 ms later in the paced one, and we did not find out why. It is still earlier than at d4ae1c5. The loser is the code before the commit
"consensus: under load, batches begin a block only every 40 ms" and the one after it.

## Signatures

They are 22 µs of a signed row's 30, and more than half of that is the decompression of R, which the library gives no way to avoid. Sums of 2,048 rows in place of 1,024 took an obligation from
30.9 µs to 29.8 and 30.5, and the p99 of acknowledgements from 191 ms to 278 and 242. We had expected twice that gain. We kept it because the target is for processor time, and `rowsPerSum` undoes it.

## Allocations

Parsing a batch makes a handful of allocations, whatever its size, since all its trade ids are slices of one string. `Submit` has a decoder of its own for the usual encoding, which a fuzz test holds to the generated one.
A call's answers have one Merkle path between them. A shaped trade still allocates for its parts, and a refusal for its message.

## What is next

In a profile of rows from venues, consensus and its links are about a third of the time, SHA-256 is 15%, and sealing and indexing are 9%. A row is hashed for its identity, twice for the venue's tree, and for the tree of answers.
With 6,000 members, 100,000 securities and four shards, a row cost 13.5 µs. That run was not profiled. It has four times the batches, and more names than the processor's caches hold.
