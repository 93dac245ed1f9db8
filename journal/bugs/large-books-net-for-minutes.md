# large-books-net-for-minutes: the largest books take minutes to net

- **Severity:** delay
- **Who is affected:** Networks with about 30 million trades in a cycle, many of them short.
- **What happens:** Netting can take 35 s for one attempt on four cores, and a cycle may have three. Nothing is lost.
- **What to do:** Give the authorities more cores, or lower the totals.

## Record

**Part of this bug is open.** The review of 0856bba found it in the documents and the journal.

## How it showed

30 million obligations funded to 90% took 136 s on four busy cores ([69](../69-priced-netting.md)). The first draft of the fullest default book, with no funds, had not ended after three minutes.

## Cause

Netting's budget grows with the book, and nothing ties it to the cycle. The priced search's drain, and the exchanges for urgent obligations, had no fixed limit at all.

## Fix

From version 3 the drain has 2^26 steps. A member's urgent steps are at most an equal part of as many, or a part by its size. That draft now takes 84 s of processor time.

Once a cycle's first attempt has taken 1.26 billion steps, or all so far twice that, the later ones are [thrifty](../98-bounding-a-cycle.md#time). The slowest known attempt then takes 62 s of processor time, where it took 154, and settles as much.

## Cost

A thrifty attempt leaves more exchanges unmade, and [names honest members](honest-members-named-spenders.md) for them.

A drain that is stopped gives way to the quick search. An ordinary scarce book of 4 million used a seventieth of the limit. In a book of millions, a member with very many urgent failures runs out of steps sooner, and is named.

## What is still open

These are single runs of `BenchmarkSlowestBooks` on two cores of a busy host. Times are in seconds.

| book | obligations | an attempt | its processor time | that of a thrifty one |
| --- | --- | --- | --- | --- |
| cash at half of need, all urgent | 4 million | 58 | 86 | 19 |
| a hostile pair's `absurd-seesaw` | 6 million | 76 | 76 | 41 |
| cash at half of need | 29 million | 75 | 113 | 35 |
| the same, all urgent | 29 million | 115 | 154 | 62 |
| no funds, the widest amounts, all urgent | 29 million | 69 | 84 | not run |

By adding those up, three attempts at any known book take under four and a half minutes, where they took nearly six. The slowest is the honest book of 29 million, which is [not thrifty](honest-members-named-spenders.md). A draft that begins late can add over a minute, and the budget of steps allows far worse books than any that we know.

Those are version 3's. Version 4 abandons a late draft, and gives [every stage a fixed most](../140-a-fixed-most-for-every-stage.md). An attempt at 29 million then took 31 to 35 s on four busy cores, where 10 s on eight are wanted.

## Tests

`TestUrgentStepsDoNotGrowWithTheLargestBooks`, `TestAThriftyFitTakesFewerStepsAndLosesNoValue` and `TestOnlyACycleThatHasBeenCostlyIsThrifty`. The drain's limit shows only in the benchmark. `TestNettingsBudgetHoldsTheFullestBookToItsCycle` is expected to fail. It checks the budget's arithmetic, and times nothing.
