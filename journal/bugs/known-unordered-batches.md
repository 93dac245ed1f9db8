# known-unordered-batches: batches that were never ordered were never deleted

## How it showed

It was read, and the documents admitted it. A Byzantine authority could have each peer store 1.5 GB a day in batches that it never had ordered. They went to the archive folder with the real history, and stayed there for ever.

## Cause

An origin's storage quota is forgiven after an hour, since an honest one drops batches when it crashes. The blob store only appends, and does not know which of its blobs are history.

## Fix

Once an origin has been forgiven half a quota, its batches are kept apart, in a file each under `blobs/unordered/`. So are all the copies that a council process keeps for its workers. Peers are served from there.
A state machine never reads from there: a batch that it needs is first copied to the blobs, as one from a peer would be.

A file is deleted once this authority's own shard has cut the cycle with which the batch lapses. By then the shard has either put the batch among its blobs, or will never take it. No clock and no peer has a say.

To drop such batches when a day is archived was the other way. That would have had to judge each old blob, and one mistake would have deleted history.

## Tests

`TestBatchesThatAreNeverOrderedDoNotPileUp` plays a day of hoarding. With every batch among the blobs, as before, it printed `of 84 batches, 84 are kept for ever`.
`TestABatchIsDeletedOnlyOnceTheAuthoritysOwnShardIsPastIt`, `TestABatchThatIsKeptApartIsServedAndOutlastsItsFileOnceItIsOrdered` and `TestBatchesThatAreKeptApartOutlastARestart` guard against deleting too much.
On real processes, `TestABatchThatIsHeldBackOutlivesTheWorkerThatStoredIt` now also waits for the copy to go.
No such test lasts the hour that makes an origin wasteful, so `TestShardsMoveUnderLoad` and `TestRandomScheduleWithWorkers` were also run once on a build that takes every origin for wasteful, and passed.

## Cost

A batch that is kept apart takes two syncs of its own, one batch at a time, and is written again if it is ordered. An honest origin pays that only after it has lost 32 MB in crashes (as little as 8 MB at a worker), until the peer's next start.

What is stored before an origin is found wasteful still stays: one and a half quotas for each start of the process. A worker that gives up a shard keeps that shard's files until it runs the shard again.

## The attempt to break it

A second reader tried, by reading, to have a batch deleted that is or can still be ordered: in the block of the cut with which it lapses, after a change of the cycle's length or a repair of the schedule, in a shard that rests, restarts or skips ahead to a peer's checkpoint, and in a council process whose workers are ahead of it or away. A shard copies a batch to its blobs before it applies the block, and the deletion goes by the same `Lapsed` as the shard does, on a cycle that it has already cut. No amendment changes the lengths of those cycles. Nothing was found.
