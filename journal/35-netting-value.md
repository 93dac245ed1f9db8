# Netting for value: a deep search, a cheap test, and fair exchanges

## The problem

The search of [journal 03](03-shortfalls.md) has cliffs. Where cash is scarce everywhere, each shortfall that the auction ends makes another, and the book unravels.
With cash at 1% of need it settled 6% of the value, where 76% may be possible. A dealer with nothing, or a broker who buys and sells back to back, did the same on a smaller scale.
It also let a later sale at a higher price jump an older one, cycle after cycle.

The books are a reviewer's: 40,000 obligations among 600 members, with dealers, chains and brokers. `cashP` has P% of the cash that it needs, and `fundP` has P% of everything.
`brokerP` has P% of its accounts short, and five brokers who hold nothing. In `dealer` the largest dealer holds nothing. The *whole bound* prices cash and solves one integer program for each
security, with HiGHS. We tuned on seeds 1 to 24, on the same shortages laid over trades from `korvane generate`, and on the markets in `shapes_test.go`. Seeds 9101 to 9105 were run only afterwards.
[PERFORMANCE.md](runs/performance-of-version-1.md#value-settled) has their results. Times are from a very busy Xeon, and moved by half between runs. Steps and values are exact.

## The deep search

It follows a reviewer's prototype: an augmented Lagrangian in whole numbers, a dive from the largest obligation down, an auction that mends, and annealed exchanges.
The prototype's weak point was the mending, which sometimes unravelled as the old search does. We looked at why. Rounding a large payment up strands cash with a small member who has no use
for it. If more is stranded than exists, the dealers can never be mended, and their shortfall goes round for ever.

These are points below the whole bound, on four seeds of `cash1`. A figure near 70 means that the mending failed. Where it says "before annealing", that stage was off.

| option | `cash1` | verdict |
| --- | --- | --- |
| round at a half, before annealing | 70, 2.0, 2.6, 70 | too fragile |
| four times the steps for mending | 70, 2.0, 2.6, 69 | no help |
| other margins, rises and windows in the auction, 11 settings | each failed on at least one seed | luck |
| have large accounts keep a reserve during the dive | 2.8, 2.0, 1.7, 69 | Cash is conserved, so the reserves cannot all be met, and prices run to their cap. |
| let short accounts stay short for a rising fine, and anneal | 3.4, 70, 1.8, 70 | It sticks on one giant obligation, and costs a second more. |
| undo whole securities to the quick choice | failed on both seeds that were tried | no help |
| round by the cash that would be stranded | 3.5, 70, 1.8, 69 | We expected this to be the cure. It changed almost nothing. |
| round up only from 0.7 | 2.1, 0.9, 1.1, 1.5 | It works, but costs up to a point on `cash10`. |
| **round at 0.5, and if the mending fails at 0.73, and then 0.95** | 1.2 to 1.6 on the fresh seeds, with annealing | kept |

Those options were experiments of a few lines each, and were not committed. If the last mending fails too, short accounts go back to the quick search's choice one obligation at a time, which always ends with a choice that fits.
That is what happens on most `dealer` books, where annealing then does the work: from 72% to 87%, against a bound of 90.

A bonus for each obligation raises the count. On `cash50` it was 85% by count with none, 92% with a tenth of the median cash and 93% with a fifth, at the same value. In the
relaxation the bonus did harm: all small obligations were then fully in, and none was left to make up for a rounding. So only the later stages see it. Filling from 12, 32 and 64 candidates gave 90, 93 and 94%.

## The cheap test

The floor strikes the obligations that exceed all that their source could hold, and adds what each short account must then give up. It reads only the debits of short accounts.

| book | points from the quick search to the floor | what the deep search wins |
| --- | --- | --- |
| generate: brief, cascade, dealer, gridlock, margin | 0.00 to 0.01 | nothing |
| `fails`, lean and bare | 0.08 to 0.34 | up to 0.04 |
| 3% of accounts short, eight seeds | 0.33 to 0.67 | up to 0.04 |
| `broker3` without a cliff, 18 seeds | 0.29 to 0.61 | up to 0.17 |
| `broker3` with one, six seeds | 0.89 to 5.9 | 0.5 to 5.4 |
| `cash50` | 1.1 to 3.5 | up to 0.8, and up to nine points by count |

So the line is at about 0.7. It is narrow: a `broker3` just under it could be 0.4 below its bound, and a day with 3% of its accounts short will now and then be just over it. For that day there is a second test. After about a
tenth of the deep search, its prices give a tighter bound, and it stops if that leaves a quarter of a point or less. We looked for a symptom that tells the two apart, such as the value that fails for cash alone, and found none.

The bound is computed before the lock, and not after finality, because the test needs it. It costs about 0.2 ms for 40,000 obligations. Where the quick search has met it, the exchanges are now skipped, which pays that back.

## Hostile members

| what they could do | what stops it |
| --- | --- |
| Inflate the turnover with wash trades, so that every gap seems small | The eight largest buyers count for no more than the ninth. |
| Crowd the others out of the deep search | A pair of members has at most 4,096 obligations in it. The rest stay as the quick search left them. |
| Distort a security's price, by which its accounts are scaled | Each account has its own scale, from obligations that it signed. |
| Use up the annealing | A pair may spend the steps that it brings, and a 64th of the whole. |
| Bring a part on which the deep search loses, so that all of it is thrown away | The two choices are compared part by part. |
| Start the deep search for nothing | Nothing. It costs the time of one deep search in each attempt. |

Beside each known hostile book, and beside 262,145 junk obligations, an honest book with cash at 10% settled 81.54 to 81.56%, against 81.54% alone and 78.48% by the quick search. The promises list what larger groups could do. That is reasoned, and not tried.

## Fairness

The exchanges come last, and go in rounds with putting back until neither changes anything. Trying every pair would be quadratic in a dealer's backlog. So a kept debit is filed under the account that relies on it, or under nobody,
and sorted by amount. An older obligation looks in at most three files. Property tests try every pair.

They cost little value, except where prices are far apart. With prices within 10% of each other, a dealer without bonds settles 92.29% where it settled 92.49%. On twelve cycles of a dealer's backlog, carried marks moved the value by at most 0.01 points.

They do cost time, on one core, at 40,000 obligations:

| book | before, ms | now, ms |
| --- | --- | --- |
| generate: brief, cascade, dealer, margin | 2.6, 2.5, 3.5, 2.7 | 2.6, 2.2, 2.9, 2.5 |
| round lots, where most quantities repeat: `fails`, lean, bare | 5.0, 6.3, 8.5 | 6.4, 8.0, 10.0 |
| round lots: a dealer without cash, and without bonds | 4.7, 8.4 | 4.2, 11.5 |

Each is the least of 50 runs or more. A dealer with 16,000 to 27,000 carried purchases added 20 to 60 ms, before we stopped reading its account twice in a round. Two million round lots in one search take 1.2 to 1.9 times as long as they did.

## The budget

This is reasoned, and the tests check the total. L is the number of bits in the size of the book.

| stage | steps for each obligation |
| --- | --- |
| all that [journal 26](26-netting-budget.md) counts | 320 + 9 L |
| the floor, with at most eight scans of an account | 10 |
| fairness: its share of 128, and one more round | 170 + 6 L |
| choosing the deep search's obligations | 12 |
| **the budget** | **512 + 16 L** |
| the deep search, for each of at most 262,144: its share of 1,800, its opening, and ending a dive | **2,400** |

An obligation's first wait in each round of putting back is now free. Otherwise other members could use up its 16 waits, by causing more rounds.

## What is left

- With no cash anywhere, a choice must balance to the cent. Neither search finds one of any size, and the reported bound is far above what is possible.
- The cheap test cannot tell a loose bound from value to win. Where every account is a little short, the deep search takes its seconds for as little as 0.2 points.
- The deep search uses one core. Seven authorities that share four cores wait for each other.
- It stops at 262,144 obligations, so a larger cycle still has the cliffs unless its contested part is smaller.
- A book with 1% of its cash, laid over our generator's trades, was 4.6 points below the bound from the search's own prices.
