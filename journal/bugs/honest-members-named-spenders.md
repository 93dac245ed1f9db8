# honest-members-named-spenders: honest members are named as having spent netting's budget

The review of 0856bba found it.

## How it showed

In one contested cycle of 30 million, 61 were named ([entry 69](../69-priced-netting.md)), which excuses unfair exclusions.

## Cause

Above 6.3 million obligations, an account has only a few steps for each debit.

## Fix

**It is only partly fixed.** From version 3 a round sorts no places that nobody could take, and a member may draw further steps from a reserve of four times the shared ones ([entry 90b](../90b-fairer-netting.md)).
In a small book with the limits of one of 7 million, where cash is a tenth of what is needed, version 2 names four and version 3 none. With those of 30 million, they name 25 and 9.

Commit 0579c5ac gave each account 128 steps for each debit at any size. That would give a hostile book of 30 million up to 14 times the reserve, so it is not taken over.

Thrifty attempts (f3a1bf11) made it worse. They began once a cycle's attempts had taken 1.26 billion steps together, so the third attempt at the fullest honest book named 547, where the others named 62.
They now begin only if the first attempt took so many, or all so far took twice that. That book takes 1.04 billion an attempt, and one of 4 million 0.77, so all three attempts are as fair as the first.
The cost is that its third attempt takes 88 s on two busy cores, where it took under half of that. A fourth, after a deadline, is still thrifty. `TestOnlyACycleThatHasBeenCostlyIsThrifty` failed for that book.

## What is still open

These are single attempts at full size, with 600 honest members, cash at half of need, and three quarters of the book carried.

| book | steps for exchanges | named | processor seconds |
| --- | --- | --- | --- |
| 4 million | no reserve | 3 | 83 |
| 4 million | the usual reserve | 5 | 97 |
| 4 million | no reserve, and 24 passes of claims | 3 | 85 |
| 4 million | a reserve of 32 times the shared ones, and 64 passes of claims | 0 | 93 |
| 29 million | as they are | 62 | 113 |
| 29 million | that larger reserve | 1 | 297 |
| 29 million | [thrifty](../98-bounding-a-cycle.md#time) | 547 | 35 |

So in the fullest book this bug and [the five minutes](five-minutes-not-bounded.md) pull against each other, and more steps cure neither. At any size a hostile pair could draw most of that larger reserve, so it was not kept. If every obligation is marked urgent, 599 are named in any attempt.
Version 4 at first [capped one account's steps](../111-prompt-netting.md#the-caps), which also named the largest dealer in a book of 3 million. It then had version 3's steps again, and now has [a fixed most](../140-a-fixed-most-for-every-stage.md#what-it-gained) in repairs and attempts. That names 119 at 4 million, and all 600 at 29.
A cure needs exchanges that do not read a dealer's whole account in each round.

## Tests

`TestHonestDealersAreNotNamedAsSpenders`. `TestHonestDealersAreNotNamedAsSpendersInTheLargestBooks` is expected to fail.
