# days-replay-waits: a rebuild from a log that was not pruned waited for the peers' archive folders

## How it showed

After the fix of days-5, the check of the promises wiped an authority while all archive folders were away. It never came back. Its shard waited at height 3 for a batch of an archived day.

## Cause

A node took a checkpoint only if its next block was pruned. A log is pruned in whole files, so a quiet one keeps blocks for longer than the data folders keep the batches that they name. The council's
replay likewise needs the terms of archived cycles.

## Fix

If a state machine's day is over two days old, and a block takes over 10 s, the follower asks its peers for checkpoints. If enough agree on a later one, it gives the block up and restores that.
A block of a recent day is never given up, so a slow link cannot make a node chase checkpoints once it is near the end of the log.

The council's own reads of an old cycle's terms now end after 5 s and are repeated. Otherwise a collector would go on waiting for a cycle that the council had skipped.

## Tests

test/faults: `TestAReplayOfOldBlocksWaitsForNoArchiveFolder`, which was also run with `-workers 1`. Before, it gave up waiting for the wiped authority to come back.

## Cost

Such a rebuild takes 10 s longer than one from a pruned log. The host's clock says which days are old, so a node whose clock is days behind waits as before. No format changed.

## The attempt to break it

By reading, a second reader followed a block that is given up half way: only a later checkpoint can follow it. Whether a block may be given up is decided when it is begun. So a node that is cut off in the middle of a recent block,
for so many days that its batches are archived, still waited for an archive folder. That is fixed in [days-cut-off-waits](days-cut-off-waits.md). The clock is [days-clock-behind](days-clock-behind.md), whose fix puts the peers' day in its place.
