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
This fix and the one before it also make [recovery from a stall slower](log-proposer-only-seems-absent.md#cost) in one case, which took 77 s against 4 s.

## The attempt to break it

A second reader compared both fixes together with the timers from before them, on a fake clock. They are kept. They cost time in one case, and an older slowness remains.

- By reading: every wait still grows, up to `maxTimeout` where that applies. After the first turn the last wait of a failed round depends on nothing that a proposer chooses.
  An honest proposer's late proposal comes on its own link, so it lengthens the wait even if the proposer seems absent.
- By test: 310 fresh schedules passed, and so did 1,230 in which each Byzantine node seemed absent to about half of the others. The slowest height took 76 s. The old timers took 564 s in one of 269.
- By test: with as many proposers dead as may be, and a quorum lost for 20 or 300 s, the next entry took at most 1.24 s from the quorum's return. The old timers took at most 0.48 s.
- **A cost, by test:** after a misjudgement, a dead proposer costs the whole wait that a stall has built up, as a Byzantine one that stays linked always has. Two of seven were dead, all proposals were lost for 45 s, and the misjudgement was set by hand.
  If the dead nodes' turns came next, the entry took 77 s more, against 4 s with the old timers. In the other six positions it took at most 6 s.
- **The older slowness:** if one honest node is locked on prevotes that the others do not get within that round, and the Byzantine nodes fall silent, only its own proposal can be decided. The wait for prevotes doubles in each round until then.
  One schedule took 74 s for that, with either timers. If the locked node's turn is missed, the height takes ten minutes or more. No cure was tried, and it is open as [log-lone-lock-doubles-the-wait](log-lone-lock-doubles-the-wait.md).
- Exploratory runs in which honest nodes also seemed absent to each other had no decision everywhere within ten minutes in some schedules. Where that changed every 300 ms it was 1 of 234, against 4 of 129 with the old timers, and that one was a missed turn.
  Where it was permanent it was 12 of 174, against 12 of 93. Of the six that were read, one was a missed turn, and in five a node lagged behind a decision, since it fetches nothing from peers that seem dead.
- Two sweeps of stalls ran out of their 80 s on an overloaded host, and were run again with fewer cases. No run broke safety.
