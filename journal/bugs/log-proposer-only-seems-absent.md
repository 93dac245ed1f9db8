# log-proposer-only-seems-absent: the wait for a proposer that seemed absent hardly grew

## How it showed

A council that was [starved of processor time](../runs/tests-that-fail-now-and-then.md#why-a-starved-council-takes-so-long-over-a-block) needed up to nine rounds, and 44 s, for one block.
A throwaway build logged each timeout. Authorities gave up on a proposal 181 times. In 76 of those they had taken the proposer for absent, and that very round's proposal then arrived.

## Cause

A node does not wait for a proposer that it has not heard for 400 ms, and it asks itself that throughout the wait. Where links or hosts stutter, an honest proposer seems absent at some moment of almost every long wait.
Such a round did not count as a timeout. The wait for an absent proposer grew by only 10 ms with each turn of the group, while the wait for prevotes could double with each round.
So a group whose members all reached each other could need hundreds of rounds, of up to five minutes each, for one block. That breaks F1 in all but name.

## Fix

A node notes each round that it gives up because the proposer seems absent. If that round's proposal then comes from its proposer, it counts as a timeout that was too short.
For the rest of the height, a proposer that seems absent is waited for like any other. The round of one that really is absent does not lengthen the wait.

## Tests

- `TestProposersThatOnlySeemAbsentTakeFewRounds` has every peer seem silent while its messages take 200 ms. Without the fix it printed `never saw the entry ordered` after 90 s, in round 11. It now takes 2 s.
- `TestOnlyAProposalOfASkippedRoundShowsThatAbsenceWasMisjudged` shows that neither a proposal of another round, nor a copy, nor the height before, has that effect.

**The fix does not make the starved run pass.** That was run again, happened to get a fifth less processor time, and gave up as before. Its slowest block took eight rounds and 50 s.

## Cost

At a height where a proposer was misjudged, each round of one that is really down costs a full wait, which is 375 ms at first. No other height changes, and no message or format does.

After a stall, that full wait is as long as the stall has made it. In [one measurement](log-rounds-begin-apart.md#the-attempt-to-break-it), on a fake clock, two nodes of seven were dead, all proposals were lost for 45 s, and a misjudgement was set by hand.
If the dead nodes' turns came next, recovery took 77 s, against 4 s before this fix. In the other six positions it took at most 6 s.

## The attempt to break it

These are by the author of the fix.

- By test, in a throwaway form of the first test with seven nodes, two of them stopped: five entries were ordered in 10 to 15 s, for each of five choices of the two.
- By reading: a Byzantine proposer can seem absent and then send its proposal. That lengthens the wait once for each of its rounds, as it already could by staying linked and proposing nothing.
  It also makes a stopped proposer cost a wait at that height, as a second Byzantine one would. A node that restarts and proposes in a later round is not taken for misjudged.

A second reader found that the fix also changed the last wait of a failed round, and at some nodes only. That could stall a height for over ten minutes, and is fixed as [log-rounds-begin-apart](log-rounds-begin-apart.md). Nothing else was found.

- By test, on a fake clock, with seven nodes and 15 ms each way: one node was dead, and every honest node was told of a Byzantine one's late proposal at each chance. With the dead node's turn right after the liar's,
  an entry took 142 ms on average and 606 ms at most. Without the fix those were 72 and 122 ms. Two Byzantine nodes that stay linked and propose nothing cost 217 and 856 ms, with or without the fix.
  So the worst case within the fault budget is no worse. Two dead nodes, as in K3, cost the same as before.
- By reading: a proposal's signature is not checked at that point, but it counts only on the authenticated link of the round's own proposer, and once for each skipped round. So nobody else can forge or replay one to any effect.
  The switch is cleared with the first timeout of each height, is not stored, and is only touched under its mutex.
- By test: `TestProposersThatOnlySeemAbsentTakeFewRounds` passed 296 runs of 296 under the race detector on an overloaded host, in 14 s at most. In 112 of them its process was stopped for most of the time. Both tests fail without the fix.
- Seven tests of test/faults with dead, paused or cut-off leaders or a thin line passed. So did four plots of `TestByzantineNodesWithinTheBudgetChangeNothing`.
- An exploratory run of the random schedules with every peer seeming silent for ever failed 69 times of 157. In each, some node had decided and another lagged. A node fetches nothing from peers that seem dead, so that set-up cannot show liveness.
