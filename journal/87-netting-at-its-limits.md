# 87. Netting at its limits: pledges, honest spenders, and the table

**Every time here is a single run on four cores that up to five of our jobs shared, at a host load of 40 to over 90.** Values, rejections and steps are exact for their marks. No quiet host was used.

## Behind the greedy clearer

We listed each rejected purchase beside its buyer's means in each try. Many could have been paid for in one of them, and rounding gave that cash to several newer purchases.
These are small squeezes, of 8,000 a cycle. A seed misses if it has more rejections than the greedy clearer.

| design | seeds | rejections, and the greedy clearer's | seeds that miss | % late |
| --- | --- | --- | --- | --- |
| before | 1 to 40 | 322, 353 | 15 | 4.45 |
| chains of exchanges that force starving purchases in (not committed) | 1 to 32 | 326, 290 | 20 | 4.69 |
| more worth for a large part of the buyer's means (not committed) | 1 to 32 | 274, 290 | 10 | 5.01 |
| [pledges](../internal/core/netting/search/pledge.go), by rank in the backlog (not committed) | 1 to 24 | 158, 217 | 0 | 5.47 |
| pledges, by true tries (41ff9353) | fresh 8711 to 8770 | 407, 491 | 6 | 4.79 |
| **the same, only for buyers who are behind** | fresh 8801 to 8840 | 260, 334 | 1 | 4.78 |
| that at 40,000 | fresh 8801 to 8806 | 229, 286 | 0 | 3.70 |

We tuned on seeds 1 to 24, where version 1 is late by 4.60, so pledges by rank cost more than the half point that is allowed. In a lasting shortage they only cost: `cash10` went from 19.3 late to 26.0.
So only a small book with a small backlog gets them. The last change came from `TestHostileBooksSpareAPricedBook`, in which strangers' carried rows turned pledges on and cost the honest 0.51 points.
Three more of the last 40 seeds lose up to 0.004 points more value than the greedy clearer. [The bug](bugs/netting-behind-greedy.md) stays open.

## Honest spenders

One member was named at 3 million `cash10`, and six in 30 million `ninety`, where up to 8,118 accounts ran out of their four steps for each debit. Version 2 now gives 128 at any size.
A round no longer sorts places that no claimant could take: the first two drafts of 30 million `ninety` went from 136 and 169 million steps to 94 and 95.
Each dealer also has a core to itself, and keeps its lists. Those two were not timed alone.

Afterwards 3 million `cash10` named nobody in four cycles, and no account ran out in the nine drafts and repairs of 30 million `ninety` that ended within our time limit. Both are on the same seed, 8701.
**30 million `cash10` was not run, nor a hostile or undrafted book of that size.** Those may now take much longer, as [journal 76](76-drafts.md) found of the first.

## The table

Netting alone, from `BenchmarkSteadyState`, on seed 8702, in ms with any overrun of the drafts. "Before" is seed 8701 before these changes, on the same cores when they were nearly idle.

| book | version 1 | version 2 | before | target |
| --- | --- | --- | --- | --- |
| 3M `short` | 1,195 | 65 | 24 | a quarter: met by netting alone. On 15 processes it was missed, and not run again |
| 3M `auction` | 546 | 2,388 | 234 | a half: **missed** in this run |
| 30M `short` | 8,194 | 4,927 | | a tenth, and 250: **missed** in this run |
| 40,000 `issue` | 732 | 138 | | 250: met |
| 40,000 `tight`, `dealer`, `cash10` | 233, 192, 4,489 | 296, 380, 740 | | 250: **missed** |
| 3M `fails` | 4,098 | 2,818 | 121 | a tenth: **missed** in this run |
| 3M `ninety` | not run | not run | 2,982 | a tenth: not shown |
| 3M `cash10`, seed 8701 | not run | 45,374 | 12,854 | a tenth: not shown, and unlikely |
| 40,000 `brief` | 31 | 37 | | no slower: not shown |
| 3M `late-short`, `late-fails`, `late-hostile` | 1,203, 4,567, 24,602 | 780, 3,081, 6,514 | | no slower: met |

Ordinary books settle the same value. The contested ones above are late by at most 0.45 points more (`cash10`), and lose at most 0.25 more. The absurd amounts of `late-hostile` spoil its percentages, and we did not check who its 7 spenders are.
At 30 million `short`, the process holds 2.8 GB at the cut-off. It had peaked at 5.4 GB by the second cycle of `ninety`.
Not measured: 100,000, 30 million with an auction or contested, the whole council's memory, and the cost to acknowledgements.

## What stands in the way

No second design was measured for the rows that miss.

- **Exchanges have a long tail.** A repair of 3 million `cash10` takes 19 to 42 rounds. One that finds a single pair costs nearly as much as one that finds a thousand, since a cent more in a dealer's cash has every dealer read again.
- **A starved host overruns the timetable,** which expects a repair to take half the first draft's time. That is our guess at the gap between the two columns of version 2.
- **A first slow draft is a surprise.** On separate hosts, a new issue at 30 million had its first draft 9.6 s before the cut-off, and that took 28 to 38 s.
