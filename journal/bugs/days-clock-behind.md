# days-clock-behind: a node whose clock was days behind waited for an archive folder

## How it showed

By reading the fix of [days-replay-waits](days-replay-waits.md), and then by a test. It needed a node that started with a clock days behind, an archived day's block that no peer had pruned, and no archive folder within reach at any peer.
The node then waited at that block, until one folder was back or it was restarted with the right time. It lost no data, and gave no wrong answer.

## Cause

The node's own clock said whether a day might be archived, both to the follower and to the council's reads of terms.

## Fix

Neither looks at the clock now. An offer of a checkpoint carries the checkpoint's day. A block or a fetch that takes long is given up if the agreed checkpoint is more than two days later than it.
The day is part of what the peers must agree on, so an honest peer vouches for it. A Byzantine peer that changes the day has made a different offer, which too few share. An old offer that is repeated names an earlier day, and gives up nothing that a fresh one would not.

The council first reads a cycle's terms from what is at hand. If it needs more, it waits for the repair while the shard's retention cut-off has not passed that day, and for 5 s at a time after that.
A read that is already waiting ends when the cut-off passes its day.

To give up any block that takes long would have been simpler, but would let a node on a thin link chase checkpoints for ever.

## Tests

All are in replica, in simulated time. No node with a wrong clock was run as a real process.

- `TestAnOldBlockIsGivenUpThoughTheClockIsDaysBehind` printed `the block held the follower up for 1h`.
- `TestARecentBlockIsNotGivenUp` has a clock that is days ahead, Byzantine peers who name a later day, and a repaired schedule.
- `TestAStateMachineWaitsForAnothersRecordsOnlyWhileTheyAreRetained` covers the council's reads.

With the clock put back in both places, the second failed for the clock and for the schedule, and the third never ended.

## Cost

The reply to `TopicOffers` has up to five more bytes for each offer. The greeting between nodes is now `korvane3`, so an older program is refused with a message. A node now asks its peers for offers every 10 s during any block or fetch that takes so long, and not only during an old one.

## The attempt to break it

By reading, a second reader found that a liar's day makes a different offer, and that the offer's day is taken from the checkpoint's own bytes. `TestARecentBlockIsNotGivenUp` now has the liars change both days of an offer.
By test, the day of the open cycle proved to be the wrong age for a council's block after a long halt: see [days-backlog-archived](days-backlog-archived.md).
