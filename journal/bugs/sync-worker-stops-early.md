# sync-worker-stops-early: a worker that stops within 5 s of storing a batch never copies it (breaks no promise)

## How it showed

By reading. A worker's list of the batches to copy to its council process is in memory, so a restart forgets it.

## Why no promise is broken

The worker vouches for a batch only once that is synced, so nothing is lost. After a restart it serves the batch to its peers, and to its own authority's other processes. `may-destroy disk` waits for such a batch, and goes by a mark on the disk and not by that list.

The copy matters only while every process that has the batch is stopped. For that, three honest authorities must each have lost the worker that stored it, before the copy was due, and must all be without it when the batch is ordered.
That is the exception which PROMISES.md already made before this round: "three authorities to lose the very workers that stored one batch, within about 6 s of storing it". The cycle then waits, and says so, until any one of them is started.
Once the batch is ordered, [a standby fetches it](sync-batch-on-stopped-workers.md) whatever that list says. A restart in between only gives the others a chance to fetch the batch. A batch that is not ordered lapses after a few cycles.

## Fix

None. A list on the disk would cost a further sync for every batch.

## Tests

None is new. `TestTheDiskOfAStoppedWorkerIsKeptWhileItsBatchIsNeeded` shows that wait for a batch that is only on a stopped worker's disk, and that a start ends it.

## Cost

None.
