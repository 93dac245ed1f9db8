# 115. One spelling, and columns

## The problem

A venue's row cost an authority about ten times its floor of 0.6 µs. In a profile of seven authorities under overload, checking a peer's batch took 28% of
their time, the shards 18%, and the origin's calls and batches 15%. The SHA-256 kernels were 5%. The rest of those three was spelling each
numbered row out as text three times, filling structs with pointers, and applying every rule afresh to every row. The SDK did the same, and
made a message of each row and of each answer.

## The choice: the same signed bytes

A review had proposed that a venue sign numbered rows, and that one leaf answer a whole bundle. We counted what that would save **once the spelling is cheap**.

| for each row | blocks of SHA-256 now | with a new format |
| --- | --- | --- |
| the identity | 1 | 1 |
| its leaf in the bundle, and the bundle's tree | 2 and 2 | 1 and 2 |
| the leaf of its answer, and that tree | 2 and 2 | 0 |
| the batch's name and its pages | 0.7 | 0.7 |

A block takes 13 ns in sixteen lanes and 24 with the SHA extensions. With the spelling, the format would save 0.15 to 0.2 µs. In the last profile those lines were 11% of an authority. That is an estimate, and the format was not built.

It would have cost a promise. An outcome proof leads from the leaf of a row's answer to the proposal. A member with 68e3ceba's SDK could no longer
verify the proof of any trade that a venue with the new SDK had sent, and the member has no say in that. Old venues would also need their old leaves for ever, so
there would be two kinds of bundle, of answer and of proof. And since the venue still signs names, no number has to mean the same to it and to a verifier.

So nothing that is signed or stored has changed, and versions 1 to 3 gain as well.

## What was built

- **A spelling** (`protocol.Spelling`) has the rows' signed bytes end to end. The identity, the bundle's leaf and the answer's leaf are all hashed from it, and are put together in the lane in which they are hashed.
- **Columns.** A plain row is a venue's trade with no optional term and no fault. It is parsed into arrays without pointers, and needs no other check. Any other row becomes a `Row` in the same batch, so a rare term costs only its own row.
- **Alike rows are saved together.** The first plain row goes through every rule. Those that follow are asked only about their identities, parties and securities, within the venue's headroom. A test plays mixed batches both ways and compares every record.
- **One retry no longer rebuilds the tree of answers** on the shard's thread. Only the paths of the unusual answers are hashed again.
- **The call carries the spelling** (`spelt_rows`), from version 4, and one answer stands for a run of rows. Messages are converted at the door, and the origin packs the batch as it checks the rows.
  Numbers on the wire would be 35 bytes shorter. But the SDK would look up three names for each row to spare one authority in seven the same work.

## Each change by itself

`BenchmarkStages` times a peer's batch of 2,048 rows from a venue, in ns a row, on one core of a Zen 5 host. The floors are the review's.

| stage | before | after | after, without AVX-512 | floor |
| --- | --- | --- | --- | --- |
| parsing, spelling and identities | 203 | 159 | 160 | 70 |
| checks, and the bundle's tree | 266 | 85 | 135 | 110 |
| the tree of answers | 259 | 91 | 133 | 55 for its hashes |
| the shard's thread | 342 | 145 | 138 | 100 |

These runs had all 15 processes and the driver on four cores of a busy host, with four shards and no AVX-512. They were overloaded, so no rate here is one that holds. Every record passed its check.
An authority's time includes its netting, its tally and its share of consensus. The new side also has the other changes of the same days, and the SDK's gains were not measured apart.

| in the order of running | µs a row at an authority | in the driver and its SDK | rows a second | an authority's folder, MB |
| --- | --- | --- | --- | --- |
| 2.4 million from venues, 1ac4d928 | 3.49 | 4.87 | 118,000 | 105 |
| now | 2.61 | 2.98 | 171,000 | 99 |
| 1ac4d928 | 4.22 | 5.70 | 98,000 | 106 |
| now | 2.57 | 2.83 | 187,000 | 99 |
| 960,000 signed by both, 1ac4d928 | 12.8 | 8.5 | 34,000 | 150 |
| now | 8.9 | 4.2 | 53,000 | 147 |

An earlier pair with AVX-512, at a load of 650, gave 4.63 and 3.33 µs, and only 1.16 times the rate. **The targets, a third of the time and 2.5 times the rate, were missed in these runs.** They are too short to show
what the index gains.

## What failed, and wrong guesses

- We expected the format to be most of the gain. Parsing, checking and the tree fell from 730 to 335 ns without it, where the prototype of the format took 260 to 280.
- We expected hashing to be next. It was [the index](116-a-long-day.md), which a short run hardly shows: two thirds of a shard's time after 36 million rows.
- Fetching 32 rows' names ahead of spelling them gained nothing in eight runs side by side: 1,238 ns a row against 1,236. It was removed.
- The first run of the new code showed the same 4.3 µs a row. Its one cycle lasted 30 s and its rows came in 8, so idle consensus was most of that. The rows a second had nearly doubled.

## What is left

In the last profile, of an authority's time: checking peers' batches 21%, the shards 18%, the origin 14%, the tally 9%, links 9%, consensus 4%, the collector 3% and blobs 3%.
No stage is most of it any more. The origin reads each row twice and hashes its leaf twice. A dated trade is not plain, so it still gets every rule by itself.

In the stages, rows that both parties sign gained little, so their one pair of runs may flatter them. A third of their time is the signature kernels, which [are near their floor](63-lanes.md).
