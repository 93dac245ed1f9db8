# days-clock-behind: a node whose clock is days behind may wait for an archive folder

**This bug is open.** It loses no data, and gives no wrong answer.

## How it showed

By reading the fix of [days-replay-waits](days-replay-waits.md), and then by a test. It needs a node that started with a clock days behind, an archived day's block that no peer has pruned, and no archive folder within reach at any peer.
The node then waits at that block. It goes on when one folder is back, or once it is restarted with the right time, as [the runbook](../../docs/RUNBOOK.md#wrong-clocks) asks of any node whose time is wrong.

## Cause

The node's own clock says whether a day may be archived, both to the follower and to the council's reads of terms.

## Tests

replica: `TestAnOldBlockIsGivenUpThoughTheClockIsDaysBehind`, which is expected to fail.

## Cures that were weighed

Neither was built. To give up any block that takes long would let a node on a thin link chase checkpoints for ever. The better cure is for an offer of a checkpoint to carry its day, so that the peers' word replaces the clock,
and for the council's reads to go by the shard's day. That changes a message between nodes, and there was no time left to put it through the fault tests.
