# 49. Outcomes and statements in very large cycles

All figures are from four cores of a 32-core host whose load average was 40 to 120, so they are slower than a quiet host's, by up to two to one.
[PERFORMANCE.md](runs/performance-of-version-1.md#first-reads) has the tables.

## The problem

A feed's first page waited for an index of the shard's whole cycle. At the Market tier that took 17 s, and the command gives up after 15. At 300 million it would
have taken 250 s of processor time and 18 GB for each cycle. The cache kept `carry_cycles` + 3 such indexes whatever they weighed, because an obligation that is
carried needs its first cycle's index. Each page also held the cycle's whole list of exceptions.

## Options

| option | finding |
| --- | --- |
| Index by member at intake | Reasoned. It adds about 55 bytes to each row, at all seven authorities, and a venue's row may have only 60 in all. |
| Index the open cycle in the background, once somebody has asked | Reasoned. The very first request still fails, and the work falls in the burst before a cut-off. |
| Keep only offsets into the batches | Reasoned. A small member would read a piece of thousands of batches for one page, and each piece must be checked. |
| Wait longer in the client | It hides the 17 s, and does nothing for the disk. |
| **Index a stretch of 262,144 obligations at a time, and end a page after a few stretches** | Built. The first page takes 0.23 s in a shard of 7.5 million. |
| **A second index with only the exceptions** | Built. It takes 2.5 bytes for each obligation, where the whole takes 56. |

The whole index is no cheaper than it was: about 1 µs and 56 bytes for an obligation, where it was 0.8 µs without reading the batch, and 61 bytes. What changed is that nobody
waits for all of it, and that nobody needs it who reads by exception. Older cycles need only the small index, so the cache can have a hard limit.

A page must still be the same at every honest authority, so it cannot end when time is up. It ends after a fixed number of stretches: one if it begins a cycle, and
otherwise eight. A page can therefore be empty. The command counted only yielded pages as progress, so the SDK now reports each confirmed one.

The plain cursor would have been the obligation's index in its shard. That tells a member how many trades others made between two of its own. The cursor is instead the
stretch's start plus the member's own count. In a cycle of under 262,144 that is the cursor that we had.

A list of exceptions says nothing of a row that the service has lost. So each page also counts the obligations that it leaves out, and the member holds that against
its own count. A hash of them would say more, at about 0.1 µs for each row in the index. We did not build it, since the ledgers' legs already check their sums.

Later cycles list what the council lists. When the council comes to list an obligation that goes on failing only when something changes, the feed will follow, and skip the stretches with no change.

## What the first runs showed

- **The SDK asked for eight shards at once, and the nodes indexed all eight before the one whose turn it was.** It now asks for its first page alone, and reads ahead
  afterwards. With 100 members the largest had its first outcome after 4.9 s before, and 1.5 s after. The first of those runs shared its cores with the replay's own questions, so not all of that gain is the SDK's.
- **With 6,000 members on one SDK client, the client was the limit.** The nodes were a tenth busy, and the client took 4 GB. We first read that run as a slow node, until we had a profile. `bench/market reads` now gives each 20 members a client.
- **With 1,000 members at once the four cores were full**, with 15 nodes and all the clients on them. Each authority spent 10 s of processor time on the whole cycle. The first outcome took 9.5 s at the median, which misses the target here. Separate hosts must show whether it is met.

## Statements

A ledger adds up to 64 cycles of a member's legs to get its balances. That took 0.89 s for a member with 100,000 legs in each cycle. We guessed that four map operations
for each change were the cost, and one gave 0.78 s: the cost was cache misses. A table by asset gives 0.24 s, and with 500 legs a cycle 3.8 ms for 9. With 50 legs it is no better,
and perhaps worse: 1.3 ms for 0.8, in runs that differed by as much among themselves. Writing balances down every 16 cycles would divide all this by four, but it would about double the journal of an ordinary day (reasoned).

## Exceptions a stretch at a time

A worker fetched a cycle's whole list for a shard, and the council process decoded all of it again for each 524,288. It now fetches one stretch, so a cycle in which everybody
is short costs no more memory than the cache. A status of a cycle before the last four reads only the pages that it needs, and caches nothing.

## Left as it is

- One reader of a whole feed gets 75,000 to 90,000 outcomes a second over loopback. That keeps up with the 12 million of the Market tier's largest member, but not with ten times as many. Such a member reads by exception, or by shard.
- When pages are slow the SDK asks further authorities, which then index too. So a crowd can cost up to seven thirds of what it needs.
- A member that reads old cycles can push others' indexes out of the cache.
