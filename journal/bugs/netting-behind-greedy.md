# netting-behind-greedy: netting can reject more than a greedy clearer

**This target is missed. Every choice keeps the rules, and no balance is harmed.**

## How it showed

Over a shortage that eases, version 2 should reject no more trades than the greedy clearer, and lose no more value. With 8,000 obligations a cycle it missed on five of twelve seeds
(1 to 4, and 921 to 928), by at most 3 rejections or 0.015 points. Together they had 82 rejections against 92. With 40,000 it met the target on each of seeds 941 to 943.

## Cause

On seed 1, six of the eight rejected purchases are beyond their buyers' means in nearly every try. The other two starve while their buyers pay for several times as much in newer purchases, none of which could give way alone.

## Fix

It is only partly fixed. Telling netting which obligations are on their last try failed twice. Up to seven times the worth for those spared nothing on seeds 1 to 8: 69 rejections either way, against the greedy clearer's 71.
Letting one take the places of several newer purchases that nobody needs (6310150e) left 65 at 65. Four of those eight seeds still miss.

Commit 0579c5ac has a third, which keeps a buyer's pressing purchases first. It left 1 of 40 seeds with more rejections, where there were 15, and made 0.3 points more value late.
Version 3 has it ([entry 90b](../90b-fairer-netting.md)). Of seeds 1 to 24, one has more rejections than the greedy clearer, where eight had. One more loses 0.003 points of value.

On 40 seeds that nothing was tuned on, 7001 to 7040, version 3 rejects 231 trades and the greedy clearer 326. One seed has one more rejection. It and two others lose up to 0.04 points of value.

## What is still open

No further tuning was tried. A clearer chooses before it knows the next cycles' trades and deposits, and those can favour whatever the greedy clearer happened to keep. So by reasoning only the greedy clearer itself is sure never to be behind it.

## Tests

`TestAShortageThatEasesCostsNoMoreThanUnderTheGreedyClearer` passes. `TestTheWorstOfTwentyFourShortagesCostsNoMoreThanUnderTheGreedyClearer` is expected to fail, with 5 rejections against 4.
