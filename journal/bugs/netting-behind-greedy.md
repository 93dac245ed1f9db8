# netting-behind-greedy: netting can reject more than a greedy clearer

**This target is missed. Every choice keeps the rules, and no balance is harmed.**

## How it showed

Over a shortage that eases, version 2 should reject no more trades than the greedy clearer, and lose no more value. With 8,000 obligations a cycle it missed on five of twelve seeds
(1 to 4, and 921 to 928), by at most 3 rejections or 0.015 points. Together they had 82 rejections against 92. With 40,000 it met the target on each of seeds 941 to 943.

## Cause

It was not traced. Netting knows an obligation's rank in the backlog, and not how many tries it has left, so it can only guess which are on their last.

## Fix

There is none yet. The council could tell netting where the last tries end.

## Tests

`TestAShortageThatEasesCostsNoMoreThanUnderTheGreedyClearer` is expected to fail, with 8 rejections against 5.
