# 140. A fixed most for every stage

## The problem

The worst book that the default rules admit is to be netted within 10 s on eight cores. [Entry 111](111-prompt-netting.md#what-is-left) capped only the search, and the worst books still took a minute or more.
A trace of each stage showed that no single one was to blame. Each has steps for every obligation, and in some book each spends them all on one core.

| stage | its worst, in seconds at 4.2 million | where |
| --- | --- | --- |
| exchanges by age | 45 | one account's pairs, in a hostile book; a hundred rounds over the dealers, in an honest one |
| exchanges for urgent obligations | 32 | listing every account, and a cache miss at each step |
| the drain of the priced search | 13.5 | a step takes 400 ns there, and 130 at 600,000 |
| the quick search after a drain has failed | 8 | it runs to its end, and then puts back twice |
| the waiting room | 5 | a pair has all of `Limits.Waits` twice over |

## What was changed

Two changes alter no choice, so every version has them. A busy account's chain is kept between rounds and read in batches, and the examiners keep their lists. Together they took the honest short book from 87 processor seconds to 57.

The rest is in version 4, and holds for repairs and attempts. A whole draft can be abandoned, so it keeps version 3's steps. The numbers are in [prompt.go](../internal/core/netting/prompt.go) and [search/budget.go](../internal/core/netting/search/budget.go).

| option | verdict |
| --- | --- |
| A fixed most for each stage, divided by signatures or by debits | Chosen. It is the promise that was already made: an exchange is missed only if its member is named. |
| One clock for all the stages (reasoned) | No. A pair that spent it in the search would take others' exchanges. |
| No search for a pair that has millions of obligations (reasoned) | No. Four members would do as well as two. |
| The peel's choice, once a drain has failed (reasoned) | No. Honest books have failed drains too, and only the quick search saves their value. |
| A simpler rule of age | Not needed for a bound, so promise 11 is unchanged. |

## What it gained

These are single first attempts without a draft, at the books of `BenchmarkSlowestBooks`, on **four** cores of a host whose load was 60 to 180. The earlier ones ran up to three at a time, so compare the processor times. Steps, values and names are exact.

| book | millions | processor seconds, before | after | seconds, after | steps, millions | named | % lost |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `absurd-seesaw` | 4.2 | 72 | 15 | 13 | 1,283 to 311 | 2 | all |
| the same | 2.1 | not run | 18 | 15 | 414 | 2 | all |
| `seesaw` | 4.2 | 33 | 12 | 9.5 | 646 to 231 | 2 | 92.8 to 100 |
| `endless-deliveries` | 4.2 | 57 | 18 | 13 | 971 to 341 | 2 | 52.1 to 52.2 |
| no funds | 4.2 | 41 | 29 | 14 | 334 to 271 | none | 99.86 to 99.91 |
| the widest amounts, all urgent | 4.2 | 47 | 28 | 15 | 297 to 201 | 600 | all |
| cash at half of need | 4.2 | 84 | 42 | 19 | 632 to 413 | **12 to 119** | 10.87 to 10.89 |
| the same, all urgent | 4.2 | not run | 56 | 27 | 445 | 524 | 10.89 |
| cash at half of need | 29 | 171 | 81 | 35 | 1,047 to 489 | **303 to 600** | 8.616 to 8.624 |
| no funds | 29 | not run | 78 | 35 | 565 | none | 99.94 |
| the widest amounts, all urgent | 29 | not run | 93 | 31 | 461 | 600 | all |

**Ten seconds are not reached,** and eight cores were not tried. The hostile pairs run on one core, so more would not help them. The books of 29 million keep fewer than three of four cores busy.
Each stage is now within a few seconds, and the worst books go through all of them. The cut can also wait for a repair that is running, and a cycle can have three attempts.

**Members pay in fairness.** A book of millions that is very short of cash names many more of them, and they may miss exchanges by age. `cash10` at 3 million, with two drafts, names one dealer in its repairs. Its cut took 1.5 to 2.3 s.

Value is kept in honest books. On a new seed at 3 million, without drafts, `ninety`, `cash10` and `fifty` lost 0.010 points more than version 3, 0.009 fewer, and 0.005 more.
Their slowest cycles took 38, 30 and 51 processor seconds, and version 3's 44, 48 and 64, on a host whose load was 200. Only `cash10` named a member.

## Memory

The Market tier was to have totals that 16 GB hold. **There are none.** The fullest book has `obligation_total` thirteen times: four cycles of tries, one that a late cycle spares, and eight that an outage hands on. Then it has `book_total`.
At 180 bytes each, 16 GB hold 74 million.

| design, by arithmetic | the fullest book at 30 million a cycle | verdict |
| --- | --- | --- |
| The totals of today, with `book_total` at 60 million | 152 GB | The manual now says so. |
| An outage hands on one cycle's total, and not eight | 76 GB | No. It breaks the promise of room after an outage, and is still five times too much. |
| No slack in any total, nothing handed on and nothing spared | 22 GB | No. Four tries of 30 million are already too many. |
| Undated obligations take turns on disk, as dated ones do | any size | The only cure. It changes what a try is, and was not built. |

The tier of 10,000 a second fits 20 GB once `book_total` is set, where its default needed 34.

## What waits

[The reads of all that is due](bugs/five-minutes-not-bounded.md) were not touched. [Entry 98](98-bounding-a-cycle.md#time) has the designs that failed.
