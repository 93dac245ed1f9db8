# days-moved-during-sync: a move took what a state sync had just gathered to the archive folder

## How it showed

By reading, in the attempt to break [days-standby-not-loaded](days-standby-not-loaded.md), and then by a test. One state machine of a ready process is gathering the history of the peers' checkpoint, and another
archives a day. If the files that the first has gathered are old enough, as they may be soon after a rebuild, blobs of days that are not archived leave the data folder.

Nothing was lost. The restore brought the volumes back, but the batches stayed in the archive folder until they were needed or the hourly scrub came to them. Meanwhile the shard depended on that folder or on its peers.

## Cause

A move keeps what the loaded contents name. A state sync gathers first, and loads the new contents only at its end.

## Fix

A state sync notes the hashes that it asks for, until contents are next loaded or another state sync begins to gather. A move leaves those where they are. It does not wait for the state sync, which may take long.

## Test

replica: `TestWhatAStateSyncHasGatheredIsNotMoved`. Before the fix it printed `the batch of day 2 has left the data folder, though that day is not archived`. It also checks that the batch does move once its day is archived.
The case was not run on real processes.

## Cost

Eight bytes of memory for each blob of a state sync. If a state sync is given up and its shard then rests, what it gathered stays in the data folder until the shard runs again or the process restarts.

## The attempt to break it

Its author saw one narrow case left, by reading. A blob that an earlier, interrupted state sync left in an old file can be taken by a move that made its list
before the present one asked for that blob. The scrub brings it back, as before.

A second reviewer found no fault in the fix.

- **Races and lock order,** by reading. A move reads the noted hashes and the contents under one lock, and a load swaps both under it, so no blob falls between them. Nothing else is locked or awaited meanwhile.
  A state sync waits for any save before it begins, so no save clears its notes. In a throwaway test under the race detector, 200 gatherings and a load ran beside 200 moves that made their lists and found no file old enough.
- **Memory.** A liar cannot add a hash, by reading: all come from a checkpoint on which more peers agree than may lie, or from blobs that it names by hash. In the same test, 200 gatherings left as many hashes as one, and the load left none.
- **Blobs that stay for ever,** by reading. Any later checkpoint, the node's own or the peers', ends the notes, and the next move looks at every old file again. Only the resting shard under "Cost" keeps them, and then no more than one state sync's.
- **The days' lists** that a state sync reads first are not noted, by reading. The load fetches them again if a move has taken them.
- **The test** runs each step in turn. It passed 40 times under the race detector, and failed as described once the move ignored the notes.

**The narrow case breaks no promise,** so it has no line among the known issues. A throwaway test made its worst outcome: a move took all that had been gathered, and no peer had anything. The load still ended,
a read gave the right batch, and one round of the scrub brought the other back. The blob is on the node's disks throughout (6), and nobody has to help (17). If the archive folder is away, the node asks its peers.

By reading, the case matters only if the archive folder is also lost, and the blob's day is archived, before the hourly scrub comes to the blob. The node then claims that day (R6) until a scrub reads it, as it would
if the blob had rotted in the data folder in that hour. PROMISES.md already said that a node does not notice such a loss at once.
