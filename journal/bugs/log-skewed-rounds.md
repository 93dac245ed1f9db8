# log-skewed-rounds: after restarts in a long height, the rounds never came together again

## How it showed

`TestPowerCuts/3` failed once, with `never saw an entry ordered`. On a healed network, eight rounds in a row had split their prevotes.
Two nodes were waiting out round 12, and the others had already prevoted in round 13.

## Cause

The wait at the end of a round doubled with each round, and a restart resets it. Nodes that had restarted thus began each round long before the others, and the gap grew
faster than their wait for a proposal. If the slower nodes were locked, only their proposals could succeed, and those always came too late.

## Fix

Once a quorum has precommitted nil, nothing can be decided in that round, so the wait is 30 ms and does not grow. Every other wait grows as before.

## Tests

`TestNodesWithLongAndShortWaitsStillDecide` builds that state. It printed `never saw a decision`, with the nodes in the same steps as in the first case, and now decides in 0.4 s.
The first case depends on timing, and did not show again in 160 shorter runs before the fix.

## Cost

None.
