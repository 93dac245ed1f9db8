# days-standby-not-loaded: the scrub and the move took a standby that was still starting for one with no history

## How it showed

By reading, and then by two tests. A node is ready without waiting for a shard that stands by or rests. Such a shard may still be restoring its checkpoint, which takes long if its index has to be rebuilt.

- The scrub made its first round over no days at all, and then dropped the note of a known loss ([days-loss-forgotten](days-loss-forgotten.md)). A day that was archived in the next hour was claimed, though a blob of it might be lost.
  If the standby then took over, `may-destroy disk` counted on that claim (R6).
- A move found nothing that the shard needs. Blobs of days that were not archived left for the archive folder, if their files were old enough, so the shard came to depend on that folder or on its peers.

## Cause

Both took the node's readiness as proof that every state machine had loaded its contents. That is true only of those that the node waits for.

## Fix

The scrubs wait until their own state machine has loaded its contents for the first time, and a move waits for every state machine of the process.

## Tests

replica: `TestAKnownLossOutlastsAStandbysSlowStart` and `TestNothingIsMovedUntilAStandbyKnowsWhatItNeeds`, both on a fake clock. Before the fix they printed
`the node says that it has a day that it has not read since the loss` and `the batch of day 2 has stayed: false`. The case was not run on real processes.

## Cost

A process moves no history while any of its state machines is still restoring its first checkpoint. If that waits for a blob that no peer can give, the data folder keeps the archived days meanwhile.

## The attempt to break it

Its author read the other uses of the contents: an authority reports missing days only of a shard's holder, and calls a shard unserved until some process has caught up with it.

A second reviewer found no fault in the fix, and found the same mistake in a state sync: [days-moved-during-sync](days-moved-during-sync.md).

- **A state machine that never loads,** by reading. There is none in ordinary running. Each restores its own newest checkpoint, or the empty one of the genesis, before it looks whether it rests, and before it asks for any
  checkpoint of the peers. That covers a fresh node, a shard that the process has never held, and a long state sync. A shard that is not in the configuration is not waited for, and a restore that fails stops the process.
- **The wait under "Cost"** needs a volume or a day's list that is lost here and that no peer can give. No log line says so. A move already waited in the same way for the lists and recent volumes of contents that were loaded.
- **Deadlock and shutdown,** by reading. The first load fetches what it lacks itself, from the archive folder or the peers, and needs no scrub or move. The waits hold no lock, and end with the context.
- **By test.** The two tests passed 30 times under the race detector. With both fixes, 24 tests of test/faults that archive days, rebuild nodes or have standbys passed on real processes, in one run.

A third reviewer asked whether the silent wait under "Cost" breaks a promise, and found by reading that **it breaks none.** So it has no line among the known issues.

- **Repair (17).** Every honest node makes the same volumes and lists, deletes none, and serves them from either folder. So the wait lasts only while every honest copy is out of reach, and it ends unaided when one is back.
  To lose them all is beyond the fault budget.
- **If the node waits for that state machine,** it is not ready (W1). `/readyz` answers 503, and `KorvaneNotReady` is raised, though neither names the blob.
- **If it stands by or rests, nothing says why.** The warnings `cannot catch up yet` and `still waiting for the peers to give what a block names` do not cover a restore, and `cannot move history` needs a move that has failed.
  No promise says that a standby's progress is reported, or by when a day is moved. Such a standby does not count as caught up, so `KorvaneShardUnserved` is raised if the holder goes.
- **The days that are not moved** are whole and can be read, so the count of missing days stays true (W2, R6). The data folder grows, and `KorvaneDiskLow` is raised before it is full. A node that cannot write stops (18).

The log now names the blob for which a restore is waiting: see [days-silent-restore](days-silent-restore.md).
