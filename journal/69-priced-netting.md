# 69. Contested books: the priced search

## The problem

Where cash was scarce, the deep search took 300 to 650 steps for each obligation, on one core, and stopped at 262,144 of them. It also counted only value, so the same
obligations failed until they were rejected. `BenchmarkSteadyState` in `internal/lab/books` shows both. A step is counted for each obligation below. Steps and values are exact.
Times are single runs on a host that had lost up to 60% of its processors. **Nothing here was timed on a quiet host, or on a cluster.**

## The design

A trace of `cash10` at 40,000 showed where the value came from: quick search 25 steps, building the core 38, relaxing 35, diving 59, mending 13, and annealing 138 for 0.1 points.
So version 2 keeps the relaxation and the dive, and rebuilds them without sorting, lines or annealing. Stakes that cannot move sleep, scales are kept up to date
instead of recomputed, and sections of securities run side by side. A short auction at the same prices then drains what rounding left short.

These are percentages of value lost in the first cycle of seed 1, unless a row says otherwise.

| option | result | kept |
| --- | --- | --- |
| version 1 | `cash10` 13.81 in 310 steps; `cash1` 19.25 in 650; `fifty` 43.36 | for version 1 |
| price, then mend with the old auction | `cash10` 19.68, `cash1` 67.4 | no |
| mend at the relaxation's prices | `cash10` 14.20 in 35 steps | yes |
| hold back a purchase's worth of each member's cash for later tiers | `cash10` 13.80 in 24 steps; `cash50` up to 0.2 worse | yes |
| four sections at 40,000 | `cash10` 14.60 against 14.20 | only from about 200,000 |
| 120 opening sweeps and finer tiers | 14.09 against 14.20, in three times the steps | no |
| tiers of a half | 0.3 worse, a quarter fewer steps | no |
| grow stakes from the oldest and shrink from the newest (edefa5dd) | half the exchanges, as many rounds, up to a point worse | no |
| widen a bid's window while all is dear, and value what a dear account has to spare | `cash1` 18.4 with 76 steps of draining, though not on every book | yes |
| let accounts that have gained take a turn too | no steady gain | no, and not committed |
| accept any drain that ends | `broker` 14.7 against 6.7 in its second cycle | no: a dear drain falls back on version 1's search |
| close stakes early where the prices leave no doubt | 25 steps became 22 | yes |

## Age

A bonus by rank in the backlog did little: 71 to 79 rejections in `squeeze`, against version 1's 93 and the greedy clearer's 40. Last tries are a tiny part of a backlog that is being
worked off, so rank cannot tell them from second tries. The logarithm of the rank can, and gave 36. At full weight it cost `tight` 0.95 points in the end, so it now begins at the oldest eighth.

This is seed 9301, over twelve cycles of 40,000. It was fresh until we used it to choose that last setting. Each cell has the percentage of value that missed its first cycle,
the percentage that was lost in the end, and the rejections.

| book | greedy | version 1 | version 2 |
| --- | --- | --- | --- |
| `brief` | 2.67, 2.43, 9,802 | 2.53, 2.30, 9,802 | the same |
| `squeeze` | 8.14, 0.141, 43 | 3.33, 0.118, 71 | 3.20, 0.106, 37 |
| `dealer` | 36.11, 17.18, 25,956 | 28.61, 11.91, 21,938 | 28.65, 11.99, 6,692 |
| `tight` | 39.59, 19.23, 23,369 | 28.50, 15.37, 23,099 | 27.49, 15.68, 21,927 |
| `cash10` | 60.63, 38.25, 29,829 | 20.01, 10.41, 16,630 | **21.18**, 10.70, 15,659 |

Just before that setting, the worst cycles on two busy cores were, in ms for versions 1 and 2: `cash10` 2,480 and 453; `issue` 304 and 89; `tight` 252 and 301; `dealer` 97 and 222; `fails` 74 and 261; `brief` 28 and 21.

## Large books

Honest members were named as spenders because two dealers with nothing to spare had thousands of deliveries of one quantity, and each claimant looked in vain at all the newer ones.
Places are now divided into bands of cash, like deliveries are dealt again by age before the drain, and the shares of steps grow with the book. We measured these only together.
At 3 million `cash10`, the first cycle's exchanges fell from 11.9 steps to 3.5, and three cycles named nobody. It lost 7.23%, 13.08% and 18.16%, where version 1's search lost 8.32%, 13.91% and 18.88%.

No draft was built for carried failures. The peel already sets the hopeless aside: 11.5 million with 3% short took 0.52 s on the busy host, and 40,000 beside their 349,000 failures 0.25 s.

## What is left

- `cash10` makes 1.2 points more of its value late than version 1, where the target is 0.5.
- One market can reject a few more than the greedy clearer. Of eight small squeezes one did, 7 against 5, and together they had 56 against 71. That target is [missed](bugs/netting-behind-greedy.md).
- Where a dealer or a broker holds nothing, and on some `cash1` books, the drain fails and the deep search follows. That takes up to a third more steps than version 1.
- Books that version 1 gave only the quick search, such as `dealer`, are slower for the sake of age.
- Hostile books took up to 2.6 times version 1's steps. We then bounded the drain by the accounts. The review below measured again.
- The exchanges still take 20 to 30 rounds over the whole of a large book, so large contested books are not shown to take a tenth of the time. 30 million was not played to its steady state.

## The attempt to break it

**It found no panic, overdraft, missed exchange or dependence on the cores.** Netting has no floating point. 14,477 random books of a few hundred rows, some with huge amounts, were held to the
promises, and each that said `Finished` to every exchange. Six books of 250,000 with amounts near 2^63 fitted alike on one core and five. They took 0.9 to 2.9 times version 1's steps, and at most 206.
The hostile patterns at 300,000 took at most 1.4 times, and 607 steps of a budget of over 1,293.

**The search ran where it gained nothing.** These are the steps of the worst cycle at 40,000, on fresh seeds from 911 to 943. We tuned on 911, 931 and 932. Processor time followed the steps, with much noise.

| book | version 1 | as reviewed | now | what version 2 buys |
| --- | --- | --- | --- | --- |
| `fails` | 8 to 9 | 24 | 8 | the same results |
| `lean` | 12 to 14 | 32 | 13 to 14 | the same results |
| `dealer` | 37, in 108 ms | | **64**, in 165 ms | 10,446 rejections against 31,401 |
| `tight` | 39 to 42 | 48 | **47 to 50** | 5% fewer rejections; from 0.36 points worse in the end to 0.22 better |
| `cash50` | 25 | **46** | not run again | 0.4 points, and 2,229 rejections against 3,472 |
| `issue` | 164 | 25 | not run again | speed, at **4,903 rejections against 3,702** and 0.02 points |
| `cash10` | 437 | 58 | not run again | speed, with **1.0 points more late**, where 0.5 is the target, and 0.36 more lost |

Raising the bar for a plainly contested book to a tenth lost: `fails` then had both searches, in 31 steps. Counting a lack of securities for a third, and starvation only by cash, gave 11.
Taking age out of the first quick search gave 8. A bar for starvation four times as high took `lean` from 41 to 14. The twelve small squeezes kept their rejections through those last two changes.
At 3 million, `fails` took 12 steps against 7, for 0.06 points: the quick search's patience counted only the opened obligations. It now counts the cycle's, and steps and results are version 1's.
We did not run `cash10` or `ninety` again at that size.

**Books of over 6.3 million are fitted as in version 1 again.** On four busy cores, version 1 fitted the first cycle of 30 million `ninety` in 136 s and 3.0 GB. The priced run held 5.5 GB and had not ended
when we stopped it at 200 s, which included making the book. That shows no gain, so the targets for 30 million contested are missed, and honest members are still named there: 61 in that cycle.
Commit 64d0c9be prices up to 42 million whole, and deserves a trial on a quiet host.

We did not reach another architecture, a cluster, or hostile books of millions.
