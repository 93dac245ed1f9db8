# A hunt in the code around the state machines

A reviewer who wrote none of it looked for lost data, wrong answers and stalls in what the simulator does not run. It was a short hunt, and nearly all of it was reading. No cluster was put under new faults.

| Where | What was tried | How | Result |
|---|---|---|---|
| A worker's copies of held-back batches | A batch that reaches the disk after the 5 s | test | [sync-late-stored-batch](../bugs/sync-late-stored-batch.md) |
| The soft memory limit | The first version of control groups | test | [intake-older-control-groups](../bugs/intake-older-control-groups.md) |
| Expired sides | 24 random histories, with and without a restore after every step | test, not kept | No difference |
| Unordered batches | Deletion by a resting standby, by a council process whose worker is away, and after a move | reading | Nothing |
| Leases | An answer from a new holder that is behind the last, and from a worker that was taken for dead | reading | Nothing |
| Routes | A peer's routes that would make a worker's briefing unreadable, which stops the worker | reading | Nothing: both are read with the same bounds |
| The `searches` file | A crash on either side of its writing, and a replay of old attempts | reading | Nothing |
| The pause at 512 MiB | A state machine that needs a later block, and a resting standby | reading | Nothing |
| Tallies | Mandates that are learnt out of order, and a holder that answers but has no chunk | reading | Nothing |
| Feeds | An index that is left half made when a read of archived days is cut short | reading | Nothing: a batch's part is discarded, and lasting records are never archived |
| Two former keys, and the forwarders' warning | See their files | reading | Nothing |

## Seen, and not shown by a test

- A worker keeps its list of batches to copy in memory. If it stops within 5 s of storing a batch, the council process gets no copy, even after a restart. The batch stays on the worker's disk, so it is found while that worker runs. PROMISES.md already says what follows if three authorities lose the workers that have one batch. See [sync-worker-stops-early](../bugs/sync-worker-stops-early.md).
- Screening does not drop the sides of a key that has just been replaced. Until the shard's next batch, it can take a member's new side for one that saves nothing, which costs the member a row of its allowance.

## Not reached

Handovers, state sync and moves of shards on real processes under new faults, a commit that goes out alone, the ledgers' services apart from the timekeeper and the closer, and leaks over hours.
