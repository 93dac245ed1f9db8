# netting-behind-greedy: netting can reject more than a greedy clearer

**This target is still missed in a few small markets. Every choice keeps the rules, and no balance is harmed.**

## How it showed

Over a shortage that eases, version 2 should reject no more trades than the greedy clearer, and lose no more value. With 8,000 obligations a cycle it missed on 16 of 40 seeds.

## Cause

A purchase starved while its buyer paid for several newer ones, none of which could give way alone. Most other rejections are beyond their buyers' means in nearly every try.

## Fix

[Pledges](../87-netting-at-its-limits.md) cure most of it. Of 40 fresh seeds one still rejects more, and three lose up to 0.004 points more. With 40,000, none of six missed.

Two earlier cures failed. Up to seven times the worth for last tries spared nothing on seeds 1 to 8: 69 rejections either way, against the greedy clearer's 71.
Letting one take the places of several newer purchases that nobody needs (6310150e) left 65 at 65.

## Tests

`TestAShortageThatEasesCostsNoMoreThanUnderTheGreedyClearer` passes. `TestTheWorstOfFortyShortagesCostsNoMoreThanUnderTheGreedyClearer` is expected to fail, with 14 rejections against 9.
