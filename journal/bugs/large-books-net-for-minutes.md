# large-books-net-for-minutes: the largest books take minutes to net

**Part of this bug is open.** The review of 0856bba found it in the documents and the journal.

## How it showed

30 million obligations funded to 90% took 136 s on four busy cores ([69](../69-priced-netting.md)). The first draft of the fullest default book, with no funds, had not ended after three minutes.

## Cause

Netting's budget grows with the book, and nothing ties it to the cycle. The priced search's drain, and the exchanges for urgent obligations, had no fixed limit at all.

## Fix

From version 3 the drain has 2^26 steps. A member's urgent steps are at most an equal part of as many, or a part by its size. That draft now takes 84 s of processor time.

## Cost

A drain that is stopped gives way to the quick search. An ordinary scarce book of 4 million used a seventieth of the limit. In a book of millions, a member with very many urgent failures runs out of steps sooner, and is named.

## What is still open

These are seconds of processor time in `BenchmarkSlowestBooks`, in single runs on a busy host. Part of the work is spread over the cores.

| book | obligations | a draft | an attempt |
| --- | --- | --- | --- |
| no funds | 4 million | | 54 |
| no funds | 29 million | 84 | 53 |
| cash at half of need | 4 million | | 39 |
| cash at half of need | 29 million | 127 | 181 |
| no funds, all urgent | 29 million | 66 | 145 |

The rows of 4 million and the last are from before version 3's further exchanges by age, which can only add to them. Three attempts at the fullest book can thus pass five minutes on two cores, so those are not promised.
What is left takes a few dozen steps for each obligation. Fewer would leave exchanges unmade that are promised.

## Tests

`TestUrgentStepsDoNotGrowWithTheLargestBooks`. The drain's limit shows only in the benchmark. `TestNettingsBudgetHoldsTheFullestBookToItsCycle` is expected to fail. It checks the budget's arithmetic, and times nothing.
