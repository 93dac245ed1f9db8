# 53. Matching

Two firms had to pass every trade between themselves for countersigning. No settlement system that they know works like that: each party sends its own instruction, and the
system pairs them. The figures here are from four cores of a host whose load was about five times its cores, so small differences mean nothing.

## A side is an obligation with a sender

| option | verdict |
| --- | --- |
| A message, a queue and a state machine of its own, which hands pairs to intake | No (reasoned). The acknowledgement would need a second trip through the log, and admission, windows, batches, storage quotas and no-op budgets would all be needed twice. |
| **One more optional field of a row** | Sides, withdrawals and requests to cancel go through `Submit`, and get all of that as it is. A plain row and its answer each carry 40 bytes more in memory. A saved one has none more on the wire or the disk. |

The later side saves the obligation at its own place in its batch. But a batch is the only copy of a saved row, and that row may have the buyer's cash and no trade id. So a record
under the obligation's position holds the earlier side, and the four readers of saved rows complete the row from it: the index, the contribution, the feed and the proof.

**What shows consent.** A countersigned row's proof holds both signatures. A pair's holds both signed sides. The later side's acknowledgement has the cash that settles, and the reference and
a hash of the earlier one, so the earlier side cannot be swapped. The verifier matches the two again. A buyer with a tolerance never signed the amount that settles, but it signed a range with that amount in it.

**A tolerance is an option for the seller**, who can find it by sending sides and withdrawing them. So it is at most 2,500 minor units, as in T2S, and allegements do not show it.

## An identity that no trade id equals

A control character in the id would have broken XML, and a further field of the identity would have gone through every status, feed and statement. A trade id has at most 64 bytes,
so a pair's id has 70: a prefix, and the hash of both references. Only the function that picks a shard knows the difference. No signed row may use such an id, not even a cancellation,
which would otherwise save a trade under it. The id is ugly, so feeds and statements give both references as well.

## The oldest side within a tolerance

| option | most work for one side |
| --- | --- |
| One list for each set of terms but cash | 32,768 comparisons (reasoned) |
| A map by exact cash | 5,001 look-ups for a buyer, and no answer for a seller, since tolerances differ (reasoned) |
| Each buyer's range in the nodes of a segment tree | 13 look-ups, but up to 24 entries for each side (reasoned) |
| **Bands of 4,096 cents, each with at most 256 queues of equal sides** | Three look-ups and 768 comparisons. Such a side took 11 µs in all, and one that searches nothing 8 to 10. |

The price is one more limit. It needs 257 different unmatched amounts within 41 euros, for one counterparty, security, quantity and date, and it hurts only their sender.

## Where unmatched sides live

Records are written once, so they cannot hold a set that shrinks. Unmatched sides are in memory and in the checkpoint, and a sender has 32,768 in each shard. A side also has a record for being taken and one for its end,
which make retries, changes and withdrawal exact after it has left memory. They are archived with their trade date.

The first version kept the signature only in the record, to keep the checkpoint small. A match then had to read the disk. These are from `BenchmarkSides`, with references of 64 bytes:

| signature of an unmatched side | to match it | memory | checkpoint |
| --- | --- | --- | --- |
| in its record ("intake: match sides that each party sends alone…") | 54 and 59 µs | 795 B | 94 B |
| **in memory** | 28 µs | 923 B | 159 B |

A shard applies its batches on one core, so the time counts for more.

## Expiry was a way to delay finality

The first version dropped all expired sides at the next batch, and not at the cut, to keep that work away from finality. But the batches that wait for a cut go in the same block. One member could have
had 32,768 sides expire at every cut-off. Each batch now drops 64, and one more for each of its rows. An expired side that is still in memory is harmless, because any side that could match it is too late as well.

A side also expires when its sender's key is replaced, and a request to cancel counts only under the key that signed it. Otherwise a thief could leave both behind for an accomplice.

## What a client believes

`UNMATCHED` is not true for good, so by the usual rule it would need three authorities, and every first side would be stored three times. It is taken to mean "this side was kept", which is true for good, and one proof is enough.
A Byzantine authority can thereby hide a match from one call. It cannot cause a second booking, since only an acknowledged withdrawal allows one.

`SIDE_LIMIT` is a refusal, where the obligation limit only puts a row off. Room may not come back for days, and the SDK would wait that long. A side that matches needs no room, so two members at their limits cannot block each other.

Three equal pages of a list that changes with every batch would seldom be found. The SDK takes the names from five authorities, and confirms each side by itself.

## What it costs

`bench/cost.sh` at 6,000 obligations a second, with seeds 5301 and 5302. All 15 processes and the driver shared the four cores. Every record passed `korvane check`.

| | before matching | after, countersigned | after, every row as two sides |
| --- | --- | --- | --- |
| processor time for an obligation, µs | 49.6, 53.0 | 55.3, 50.0 | **82, 90** |
| disk, bytes | 177, 180 | 181, 179 | **890, 894** |
| median finality, ms | 108, 119 | 121, 100 | **168, 360** |
| acknowledgement p99, ms | 335, 424 | 445, 373 | **1,283, 6,333** |

A plain obligation costs the same, as far as this can tell. `BenchmarkRetained` looks at the shard alone. In three turns its first rows took 2.3, 1.9 and 2.3 µs before, and 2.7, 2.9 and 3.1 after, and its last
rows 3.0, 2.2 and 2.4 before, and 2.2, 2.2 and 2.4 after. So the wider rows may cost a few tenths of a microsecond.

With sides the four cores were full, which explains the waits. A pair is two rows and five more records, and those are
counted twice on the disk, in their volume and in the index. The records of a side repeat its row, and could point into its batch instead, as an identity's does. That is the next saving, and was not tried.

A burst of 120,000 trades between two members, with retries, conflicts and flawed rows, passed `korvane check` and the audit while one authority was killed and another wiped. To be sure of meeting the limit, 20,000 were also played
on a build that keeps only 200 sides for a sender. All were matched, but that took 41 s, and about 25 stored copies of each side, because the replay sends every refused side again.
