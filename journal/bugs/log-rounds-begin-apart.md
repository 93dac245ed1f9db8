# log-rounds-begin-apart: a Byzantine proposer could make nodes begin the next round far apart

## How it showed

One of 1,138 [random Byzantine schedules](log-lock-outlives-skipped-round.md) had no decision in ten minutes, although five honest nodes of seven reached each other. That breaks F1.
Played again, it stalled in 2 runs of 7, and in none of 8 without the fix of [log-proposer-only-seems-absent](log-proposer-only-seems-absent.md).
One node was locked, so only its own proposal could be decided. Its turn came right after a Byzantine proposer's, and one node did not vote for its block. The wait for prevotes then doubled through another whole turn.

## Cause

The last wait of a failed round grows by 50 ms with each round, and has to be the same everywhere. But a node hardly waited if it took that round's proposer for absent and had not yet misjudged one at that height.
A Byzantine proposer chooses for each node whether it is misjudged, by sending it a late proposal or none. In round 8 two nodes then began the next round 410 ms apart, and the first waits only 250 ms for a proposal.
The older half of the bug is that it could do the same by seeming absent to some nodes alone.

## Fix

That wait no longer depends on whether a proposer was misjudged. It is left out for a proposer that seems absent only in the first turn of the group, and from then on it goes by the round alone.
In the first turn nodes can still be 330 ms apart, which may cost the round after each Byzantine proposer's once at a height.

## Tests

`TestAByzantineProposerCannotSpreadTheStartOfTheNextRound` runs on a fake clock. Without the fix its three cases printed `they began it 30ms apart`, and twice `410ms apart`. The last case also fails on the code from before the other fix.

With the fix, the schedule that had stalled decided within 12 s in 30 runs of 30. All of 1,500 schedules passed, including the 1,138, and the slowest height took 74 s.
`TestLeadersDieAtACutOff`, `TestEveryAction` and `TestPartitions` passed with real processes.

## Cost

At a height where every node's round has failed once, a dead proposer's round takes as long to end as any other failed round, which is 380 ms in round 7. No message or format changes.

## The attempt to break it

Only its author has tried, with the runs above.
