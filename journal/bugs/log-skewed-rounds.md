# log-skewed-rounds: after restarts in a long height, the rounds never came together again

## How it showed

`TestPowerCuts/3` failed once, with `never saw an entry ordered`. On a healed network, eight rounds in a row had split their prevotes.
Two nodes were waiting out round 12, and the others had already prevoted in round 13.

## Cause

The wait at the end of a round doubled with each round, and a restart resets it. Nodes that had restarted thus began each round long before the others, and the gap grew
faster than their wait for a proposal. If the slower nodes were locked, only their proposals could succeed, and those always came too late.

## Fix

Once a quorum has precommitted nil, nothing can be decided in that round, so the wait goes by the round's number alone, and is the same at every node: 30 ms, and 50 ms more with each round.
Every other wait grows as before.

## Tests

`TestNodesWithLongAndShortWaitsStillDecide` builds that state. It printed `never saw a decision`, with the nodes in the same steps as in the first case, and now decides in 0.5 s.
The first case depends on timing. It did not show again in 96 schedules without the fix, or in 224 with it.

## Cost

The second to fourth rounds of a height end up to 40 ms later if they fail, and later ones sooner.

## Cures that failed

A fixed wait of 30 ms. See below.

## The attempt to break it

A second reader found that a wait which does not grow at all lets a Byzantine node stall a height. In each round it has one honest node lock at the last moment, and the others leave the round
before they hear of it, so the next proposer proposes another block. `TestALateLockIsHeardOfBeforeAFailedRoundEnds` plays one such round, and failed until the wait grew with the round.

Another reader, by reading only, looked for a way to run up the round's number, and with it this wait, at no cost in time. Only rounds with an absent proposer skip the wait, so each turn of the group pays it. Nothing was found.

A third reader went over the growing wait, by reading only. It depends on nothing that a restart resets, and waiting it out lengthens no other wait. Nothing was found.
