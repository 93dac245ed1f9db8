# sync-batch-on-stopped-workers: a cycle waited for workers that stopped long after they had stored its batch

## How it showed

It is what was left of [known-1](known-1.md). A trade is saved while two authorities are down. At any later time, the workers that stored it stop before those two have fetched it.
All seven authorities could then be up, each with a holder, and the cycle waited until one of those workers was started. PROMISES.md allows that only within about 6 s of the storing.

## Cause

A standby stopped following the log, and counted on the other authorities' holders for all that it had missed. When those had stopped too, it became a holder that could never catch up.
The two authorities that were down are only one way to get there. It was the same if all seven had the batch, and all seven lost their workers.

## Fix

The live process with the lowest number that offers a shard now follows the log for it all along (`Post.Standby`). So it has every ordered batch, and the shard's checkpoints, on its own disk.
A council process gets the batches from its own worker, and asks its peers only if that fails. The node does not wait for a standby, and keeps no log for it, so one that is slow harms nothing else.
There is no list to lose in a restart, and no other authority has a say in what is kept. A Byzantine one can make a standby store only what the log orders, within the limits that hold for any holder.

Progress is promised while five honest authorities have a holder for each shard. Three of those five are among the five that stored a batch, so consider any one of them.

| Its holder is | Where the batch is |
| --- | --- |
| the process that stored it | on that disk |
| a process that took over while that one ran | there, if it was ordered by then; otherwise at the old holder, or in the council process's copy |
| its standby | there, if it was ordered; otherwise in the council process's copy. The first 6 s are the exception that was always made. |
| a worker that was started, or woken, after that one had stopped, and there is no standby | nowhere. That is a node with an empty or old disk, and the fault budget allows two. |

An authority with `shards = "none"` whose worker has stopped has no holder, and is not one of the five. Nothing has changed for it: if five such authorities lose the worker for one shard, that shard and settlement wait until the workers are started.
The fix also takes for granted that a standby's host keeps up, as the copy does of the council process.

## Tests

- test/faults: `TestACycleSettlesThoughItsBatchWasOrderedOnWorkersThatHaveStoppedSince`. Before the fix, a form of it with one trade and no pruning printed `gave up waiting for the cycle to settle without the workers that had stored its batch`.
  It now prunes the logs too, and waits until each standby has the last batch. It replaces the known-bug test of the same name, whose authorities had no standby. That one left only two of them with a holder, so it asked for more than is promised, and no copy of a batch could have made it pass.
- placement: `TestTheLowestProcessThatOffersAShardKeepsUpWithIt`. replica: `TestABlobIsTakenFromNearbyWithoutAnyPeer`.
- `TestCouncilProcessesThatStartBeforeTheirWorkersKeepTheirLogs` needs a standby whose shard is older than the log. It now gets one by turning the standbys on at the power cut, and asserts the same.
- The first test of [log-6](log-6.md) had nothing left to rebuild, and is now called `TestAStandbyOnAThinLineTakesOverWithinSeconds`. A new one has its old name.
- What was left, as below, is [batch-on-stopped-workers](batch-on-stopped-workers.md).

## Cost

A standby needs the disk and memory of a holder, and a core for applying rows. It checks no obligation's signatures. An operator who adds workers pays that in the council process until it is restarted with `shards = "none"`.
Networks that `korvane init` or `korvane up` make with workers have no standby, and pay nothing. A standby links to the other authorities' processes for its shard, and the routes have one more byte for each shard.
A standby that is ahead of its worker, as it can be while both catch up, asks the peers itself, so a batch may then cross the link twice.
After an authority starts, its standby may hold a shard for a moment, if it is ready before the worker.

## Cures that failed

Copying an ordered batch to the council process while some authority is behind was given up after reading. Once the log has been pruned, a shard is rebuilt only from a checkpoint that three peers offer, and the stopped workers have those too.
It would have cured only a network that is a few minutes old.

A harsher form of the log-6 test was tried, and found [another bug](log-stall-after-full-line.md).

## The attempt to break it

A second reader agrees that the replaced test asked for more than was promised at bfd13bc: progress needs five honest holders of each shard, and promise 21 needs terms on which three other authorities agree, while that test left two.
No promised case was found to fail, though the fix does nothing for a standby that is down or far behind when its holder stops, which is then no holder that has caught up.

By test, once each and with only five authorities left: standbys that are themselves workers took over after pruning, and council processes started alone after a power cut, and then handed two shards to and from their workers four times, with every acknowledged trade still known.
In a build that gives every authority with workers a standby, `TestShortRun` kept every promise in its second run (the first met [a fault of the judge](check-host-clock-corrected.md)), and so did the fault tests of many days, of archived cycles, of moving shards, of workers that wake or return, and of a worker's readiness.
`may-destroy`, the deletion of copies, and the links that a Byzantine peer's routes can ask for were only read, and nothing was found.

## As PROMISES.md listed it, under "Not promised"

- **Progress while every process that has an ordered batch is stopped.** Five authorities store a batch before it is ordered, and at least three of them are honest and
  keep their data. A worker gives its council process a copy of another authority's batch that is still not ordered after 5 s, and a [standby](../../docs/operators/WORKERS.md#which-process-holds-a-shard) fetches each batch that is. So this needs three authorities to lose the very
  workers that stored one batch, within about 6 s of storing it and before any other process has fetched it. The other two must be Byzantine, or must lose their workers too.
  Settlement then waits until one of those workers is started, and every authority says that it is behind. The batch cannot be skipped, because the stopped workers may have acknowledged it.
  If their disks are lost as well, that is beyond the fault budget.
