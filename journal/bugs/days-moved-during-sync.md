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

Nobody else had tried when this was written. Its author saw one narrow case left, by reading. A blob that an earlier, interrupted state sync left in an old file can be taken by a move that made its list
before the present one asked for that blob. The scrub brings it back, as before.
