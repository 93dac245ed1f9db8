# days-loss-forgotten: a restart made a node claim a day in which it had found a loss

## How it showed

By a test of what [days-claim-during-repair](days-claim-during-repair.md) had left. The scrub found a batch of a recent day damaged, or a move gave up a garbled blob, and the node was restarted before the repair.
A node that starts after midnight archives a day as it catches up, before the scrub has begun. It then said that it had the whole day, and `may-destroy disk` counts on that (R6).

## Cause

What the node knew of losses in recent days was only in memory.

## Fix

An empty file, `lost-blob`, is made beside a state machine's list when such a loss is found. It is removed after a whole round over the recent days in which no move lost anything.
A node that starts with that file claims no day at its archiving until it has made such a round.

To distrust every start would have needed no file, but a sound node would then report missing days after any restart over midnight.

## Tests

replica: `TestAKnownLossInARecentDayOutlastsARestart`. Before the fix both of its cases printed `the node says that it has the whole day`.

## Cost

One synced empty file for each loss. A disk that cannot make it keeps the garbled file, or stops the node if the scrub found the loss.

## The attempt to break it

By reading, a second reader followed a restart after each step of a repair, a loss by a move during a round, and a day that is archived while the file is there. The file is removed only after a whole round with no such loss, under the lock that its writers hold.
The fix's test was run 20 times, and no new one was written. A loss in a day that is already archived is saved with the list, a beat later, so a crash in between forgets it until the next round.
That node has lost data from a disk, which the fault budget and the quorum of R6 allow for.
