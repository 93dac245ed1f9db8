# edge-open-amounts-memory: a count of open amounts could take eight times the memory that is promised

## How it showed

By reading, in the attempt to break [edge-open-amounts-in-a-long-halt](edge-open-amounts-in-a-long-halt.md), and then by a test.
PROMISES.md gives a count 128 MB. 720a4ba0 raised that figure and the one in SIZING.md, which was no fix. Both are restored.

| live memory for 4.06 million dated obligations from the peers | before | after |
| --- | --- | --- |
| in long runs | 130 MB | 53 MB |
| the same, beside as many stale kept ones | 258 MB | 105 MB |
| each in a run of its own | 886 MB | 61 MB |
| the same with the largest amounts, beside as many stale kept ones | 1,027 MB | 114 MB |

## Cause

The bound counted obligations, at 32 bytes each. A run took 104 bytes more in a count and 64 in a kept chunk, and a member can begin one with every obligation. The kept chunks had a bound of their own.

## Fix

Charging runs at that size would have let a member make the answer incomplete at 700,000 obligations, where four million are promised. So a count now holds chunks packed (`council.PackedChunk`).
A packed chunk has only the dated obligations and those from venues, as varints, and a run takes two or three bytes. The count merges the chunks by age as it unpacks them, and so needs no list of runs.
It lets go of them when it is finished, since callers may hold it during the next count. What waits in the tally's queues is shared with the tally.

The kept chunks are the same bytes as the count's. Those that it has not used are dropped once it needs their room. All have 110 MiB together (`outlookBytes`).
The rest is for chunks being read: one is decoded at a time, and the authority's own shards are asked for 16,384 rows at a time.
A count that is refused a chunk, for rows or for bytes, is incomplete, and `GetOverruns` then leaves every new trade in doubt, as before.

## Tests

authority: `TestAnOutlookAndItsKeptChunksTake128MBAtMost` (long) gave the figures above, and demands that all the obligations fit. It measures what is held, and the share of the chunks being read is by arithmetic.
`TestTheKeptChunksAreBoundedThoughEveryOutlookFails` now goes through a count, since that is where the bound is. It passes the bound in bytes before that in rows.
The council's tests of outlooks are given packed chunks, and their assertions are unchanged. `TestPackedAndQueuedChunksAreMergedByAge` holds the merge against a sort.

## Cost

Each obligation is packed and unpacked once more. No message or stored format changes.
Four million obligations fit while they average 28 bytes. That covers the largest amounts, but not together with more than 16,383 members or securities, or with a block for every obligation.
Each chunk is charged 352 bytes, even if it is empty. So a count is also incomplete after 327,000 chunks, which is a halt of 4 days with 256 shards or of 56 days with 20. It was thirteen times as long.

## The attempt to break it

One fault was shown by a test, and is fixed. A chunk was charged 192 bytes, but a kept one has a slot in two maps, which may be less than half full and do not shrink.
`TestAnOutlookOfVeryManySmallChunksTakes128MBAtMost` (long) held 170 MB in the second count of 554,535 chunks. The charge is now 352 bytes, and it holds 89 MB. The worst of four other sizes of chunk held 109 MB.

By test, with nothing found:

- The former code and the new gave the same runs, sums, overruns and completeness for 24,000 random books, of which 5,862 were incomplete. These had up to five shards, queued and packed chunks in any interleaving, holds, cancellations and modifications, and the largest heights, venues, ids, amounts and counts of mandates. That test needs the former code, so it is not kept.
- Two counts that shared packed chunks left their bytes unchanged. The race detector saw nothing while the tally went on beside a count.
- Both memory tests passed in shuffled runs of their package with `GOGC` at 10 and at 800, and on one core. The first gave the same figures each time. No test of the package is parallel, and each measures after a full collection.

Decoding and counting 20 shards' chunks took these times on four busy cores, at the best of three. A caller may wait five times as long, because of the pause after a count.

| obligations beyond the tally | before | after |
| --- | --- | --- |
| 82,000 plain ones | 4 ms | 5 ms |
| 82,000 from venues | 6 ms | 13 ms |
| 1.3 million plain ones | 40 ms | 76 ms |
| 1.3 million from venues | 70 ms | 188 ms |
| the same, each in a run of its own | 966 ms | 270 ms |

A further reader tried the charge of 352 bytes, and found nothing. Chunks of 0, 4, 7 and 12 obligations were each counted four times, with a failed count and a later start among them, and held 99 MB at most.
By reading, a slot takes 57 bytes in a map that is at least seven sixteenths full, which is within the 146 that are charged.

By reading: a refused chunk always makes the count incomplete, and `GetOverruns` then answers with the largest `AfterCycle`, for which the SDK counts on no new trade's proceeds.
One more cost remains. A count that passes the bound in bytes may drop all the kept chunks that it has not come to, and fetch them again. Its answer is incomplete either way.
