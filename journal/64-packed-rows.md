# Rows that are parsed once and hashed once

## The problem

At 49ec826 a signed row cost an authority 30 µs, and a venue's 9.7. The floors, estimated from the hashes and bytes that the formats
need, are 1.2 and 0.35. With signatures set aside, a profile of seven authorities put a quarter of all their time on the shard's one
thread. Each batch was parsed twice and hashed whole twice, a venue's leaf was hashed twice, and every hash was taken alone. The
SDK copied each row three times, made a message of it, and built a path for it that most callers drop.

## What was done

- **A prepared batch** (b4825a20). Whoever checks a batch leaves the shard its rows, keys, page sums and leaves, on a shelf of 96 MB. It also
  builds the tree of answers for the usual case, in which every row is saved for the open cycle. The shard uses that only if its own answers
  are just those. All of it is hashed in lanes. No stored or signed byte changed.
- **Packed calls** (c49da697). The SDK writes rows straight to the bytes that the generated code would, and reads answers into one slab.
  A numbered format would be 40 bytes shorter, but needs negotiating with older nodes, and only one authority in seven reads each call. It was not built.
- **Proofs on demand** are an option, because programs read `Answer.Proof`. The replay turns it on.

## Each stage

`BenchmarkStages` in core/intake, in µs a row: batches of 2,048, IFMA, an almost empty index, and the quickest tenth on a host that had lost most of its cores.

| | signed | venue | floor, estimated |
| --- | --- | --- | --- |
| the batch's hash | 0.09 | 0.02 | |
| parsing, identities and page sums | 0.27 | 0.27 | 0.05 |
| checks, digests and signatures | 3.18 | 0.38 | 0.7 and 0.05 |
| the tree of answers | 0.46 | 0.35 | 0.07 |
| left on the shard's thread (2.5 at 49ec826, with checkpoints) | 0.46 | | 0.07 |

## In a cluster

`market capacity` on 32 cores with IFMA, **one run of each**, with steps of only 4.5 s that rose by 30%, cycles of 5 s and 400,000 rows retained.
So these are not rates that hold for 30 s. Every record passed the check. The new side is c49da697: it has signatures in lanes too, but not yet
the scheduler or its wider window. The two changes above were not measured apart.

| | most saved a second, 49ec826 | new | µs at an authority, 49ec826 | new | µs in the driver, new |
| --- | --- | --- | --- | --- | --- |
| signed, 4 shards | 103,000, not saturated | 287,000 | 32.6 | 11.9 | 4.1 |
| venues, 4 shards | 332,000 | 564,000 | 8.2 | 5.6 | 8.4 |
| signed, 2 shards, 600 clients | 85,000, not saturated | 209,000 | 37.8 | 15.8 | 28 |

The targets of 4 and 2.2 times, 6 µs, 3 µs in the driver and 85% from 600 clients were all missed. The times include netting and overload.
Folders had 151, 35 and 174 bytes a row before, and 163, 39 and 171 after. The formats are the same, so the likely cause is that a shorter run leaves more of its index in memory.

## What is left

- The stages add up to 4.5 µs of a signed row's 11.9, and about 1.5 of a venue's 5.6. The guess that they were most of the cost was wrong. The rest has no profile on a quiet host.
- With 600 clients the calls cost more than the rows, and at first the handshakes. Spacing out small calls while a crowd slows them is the next thing to measure.
- The driver fell 3.8 s behind in the run from venues. Its one sending goroutine copied each row twice. It no longer does, and that gain is not measured.
- A retry or a status parses half a page of rows. Retries come in order, so a bookmark would serve most.

## The attempt to break it

- **One origin could keep all others off the shelf.** A batch of one row is charged 64 KiB, so about 1,500 that are never ordered filled
  every shelf, and the shards then parsed and hashed for themselves. No answer changed. Now the origin with the most there loses its newest.
  A batch with a bad row is also taken off at once, since overlong trade ids are held twice and charged once. That was found by reading, and has no test.
- **No answer was found to depend on the shelf.** A batch of matching sides that is prepared before a key is replaced gets the same answers, and its rows stay as they were.
- The walk over whole subtrees agrees with the walk by leaves, on random bundles with stray omissions.
- `FuzzOnlyProvedAnswersAreBelieved` swaps rows and changes bytes of a true response, with and without proofs on demand.
- Both callers of `PutHashed` hash the very bytes that they store, and `Get` checks the hash.
- **The disk does not grow.** The same 8,192 signed rows, in batches of 2,048, give 1,145,830 bytes of batches and 201,643 of records, both here and at 49ec826.
  That is 140 and 25 a row, and a folder has only the records that have been written out. One pair of overloaded clusters, with the same 100,000 rows, left 224 bytes a row before and 195 after.
- The race detector found nothing in the short tests of intake, shards and the SDK.
- **The rolling upgrade failed in its one run,** on four shared cores of a host whose load was near 300. Finality took up to 12 s in cycles of 4 s, and
  the replay's patience ran out after the switch, during the test's last calls. So the SDK was served by nodes of 49ec826, but that record was not checked.
