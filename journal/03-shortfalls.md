# Choosing what to leave out when members are short

## The problem

Leaving out every short member settles 0.1% of the value when 3% of obligations fail across all firms, so the default
rule leaves out single obligations. Keeping the most value is NP-hard. The choice sits between a refused lock and the
next attempt, so its time adds to finality, and seven authorities must make the same one.

We compare with three things:

- **greedy**: drop the outflow that does least harm, then put back what fits (the rule we started from, in Python);
- **LP**: the linear programming bound, which may split obligations;
- **whole**: a bound that keeps obligations whole but ignores cash, from one integer program for each security (HiGHS).

The markets have 40,000 obligations, 600 members and 3,000 securities. `even` and `lots` are in
`internal/netting/shapes_test.go`: 1 to 1,000 units at prices within 10%, and round lots with a long tail. In `fails`,
3% of sales have no bonds behind them and other accounts hold their gross outflow; `lean` leaves those a tenth of the
way from their net need to that, and `bare` just their need. The rest are from `korvane generate`, seeds 1 and 2, which
played no part in tuning. Times are for one core of a shared, busy Xeon, and moved by a third or more between runs.

## Result

Percent of value kept. The time is the median of 15 for `Open` and `Fit` together, with a 200 MB heap beside them. With
nobody short they take 2.5 to 4 ms.

| market | greedy | **ours** | whole | LP | ms |
| --- | --- | --- | --- | --- | --- |
| generate: brief | 96.96, 96.49 | **96.96, 96.49** | 97.11, 96.79 | 97.00, 96.54 | 7.5, 5.0 |
| generate: cascade | 99.78, 99.02 | **99.78, 99.02** | | 99.78, 99.02 | 4.3, 3.3 |
| generate: dealer | 86.23, 89.76 | **86.23, 89.76** | | 86.23, 89.76 | 5.1, 5.4 |
| generate: gridlock | 99.65, 99.57 | **99.65, 99.57** | | 99.65, 99.57 | 4.7, 5.3 |
| generate: tight (90% of need) | 61.47, 61.57 | **65.81, 66.51** | 69.01, 69.95 | 95.54, 95.79 | 46, 58 |
| even, lots: fails | 96.89, 96.56 | **96.89, 96.60** | 96.93, 96.60 | 97.06, 96.73 | 7.9, 10 |
| even, lots: fails, lean | 96.64, 96.08 | **96.71, 96.28** | 96.78, 96.34 | 96.99, 96.64 | 6.9, 9.8 |
| even, lots: fails, bare | 96.41, 95.53 | **96.60, 96.06** | 96.71, 96.26 | 96.93, 96.54 | 11, 10 |
| even, lots: dealer without cash | 75.33, 81.92 | **75.33, 81.92** | | 75.33, 81.92 | 11, 8.3 |
| even, lots: dealer without bonds | 92.44, 90.25 | **92.49, 90.40** | 92.52, 90.42 | 92.80, 90.81 | 10, 11 |
| even, lots: 90% of need | 77.85, 65.19 | **79.95, 69.31** | 81.42, 72.21 | 97.06, 95.95 | 37, 45 |

**The LP bound is out of reach when many accounts are a little short.** An account with 90% of the bonds for its one sale
settles 90% of it in the LP, and none in life. At 90% funding no rule can pass 69 to 81%, and we are 1.5 to 3.4 points
from that. Likewise "within 0.1 points of the LP" holds on the generated brief (0.04 and 0.05), but not on `fails`, where
the best whole choice is itself at least 0.13 below the LP.

The member rule kept the same value as the Python version on every market above, in 2.5 to 8 ms, 70 waves included.

## How it works

1. **Auction.** Short accounts take turns to leave out a debit or put back a credit, choosing among 32. Each has a price
   for lack, which rises with what it has had to give up, so lack drains towards accounts with something to spare.
2. **Put back** whatever fits alone, then **rings** that pass one quantity round.
3. **Exchange.** Force a left-out obligation in, mend the damage, and keep the result if it is worth more. Value gained
   buys more steps, so the search stops soon where there is nothing to find.
4. **Exact search**, if at most 64 obligations could be affected. It is complete up to 16, and has a budget beyond.
5. **Age** breaks ties, and a last put-back makes the result maximal.

## Options tried

Prototypes in floating point, each followed by a put-back. Each cell is `even`, `lots`.

| option | 90% of need | fails, bare | ms at 90% |
| --- | --- | --- | --- |
| leave out the youngest first (the first version, whole numbers) | 72.73, 59.23 | 93.79, 91.72 | |
| least harm among 16 | 78.75, 67.49 | 96.42, 95.66 | 4, 8 |
| least harm among 128 | 78.81, 67.40 | 96.46, 95.66 | 8, 16 |
| among 16, with rising prices | 79.23, 68.50 | 96.44, 95.80 | 4, 8 |
| the same, bonds before cash | 79.33, 68.19 | 96.45, 95.67 | 7, 12 |
| rising prices, may put back credits, 3 million steps | 79.70, 69.19 | 96.54, 95.98 | 154, 202 |
| Lagrangian: 30 sweeps with growing penalties | 78.97, 68.15 | 96.41, 95.61 | 15, 19 |
| the same with annealing, 400 sweeps | 79.23, 68.50 | 96.29, 95.97 | 268, 307 |
| rising prices, then one pass of exchanges | 79.54, 68.83 | 96.56, 95.99 | 33, 33 |
| the same, 20 passes | 79.63, 68.90 | 96.59, 96.03 | 186, 337 |
| **may put back credits, 300,000 steps, then exchanges** | 79.91, 69.35 | 96.57, 96.04 | 40, 45 |
| that, with small accounts first | 79.77, 69.07 | 96.58, 96.07 | 45, 65 |
| that, with a fixed charge for making an account short | 79.88, 69.31 | 96.57, 96.06 | 37, 71 |
| that, with gentler prices and a value on spare funds | 79.67, 68.89 | 96.58, 96.07 | 63, 92 |

We expected the Lagrangian sweeps to win. They lost, probably because most accounts have a handful of obligations, and
a price for a unit says little where the loss is a whole obligation.

In the real code, without exchanges, `bare` kept 96.53 and 95.94 in 4.6 and 6.0 ms against 96.57 and 96.04 in 7 and 10;
at 90% it kept 79.63 and 68.87 in 15 and 24 ms. Thirty times the reward for a gain added at most 0.02 points and doubled
the time on `fails`.

Two faults showed only on crafted input, and each now has a test.

- **An absurd trade with a dealer.** The dealer's lack became so large that it dropped its sound payments one by one before
  it met the culprit. Most were put back, but up to 0.56 points were lost and the time rose from 9 to as much as 46 ms. A
  short account now looks first for debits that dwarf the rest: at most 0.11 points lost, in at most 14 ms.
- **A ring beside a better sale with no bonds behind it.** Rings of 20, 70 and 500 in a full cycle were all lost, since
  no part fits alone and exchanges are short. Hence the walk for rings.

## At the Market tier

6,000 members and 100,000 securities, one run each. Steps grow linearly, but each is slower once memory is far away.

| | 4 million | 30 million |
| --- | --- | --- |
| nobody short | 0.36 s | 2.4 s |
| `fails`, with entries stored by age | 2.6 s | 30 s |
| stored by security, ties broken an account at a time, exchanges capped | 1.5 s | 15 s (96.85%) |
| **and choosing among 16** | **1.6 s** | **12 s** (96.84%) |
| and choosing among 8 | 1.3 s | 11 s (96.74%) |
| dealer without cash | 1.7 s | 12 s |
| 90% of need | 7.5 s | not measured |

Thirty million allocate 2.6 to 3.6 GB. Twelve seconds alone is more than that tier's 10 s for finality. All of it runs on
one core; securities meet only through cash, so the next step is to index and bid for them side by side.

## What is not promised

- Beyond 16 contested obligations the choice is good, not proved best. It is always maximal, and of obligations with the
  same terms the oldest are always kept. Other ties go to the older wherever one swap within a window does it.
- A set that only fits together is found if it is a ring of one quantity, or an exchange of at most 32 reaches it.
- The worst crafted books we tried (nobody holds anything, or amounts of every magnitude) took up to 112 ms.
- Changing any constant changes digests. `TestChoicesArePinned` guards one market, and authorities must upgrade together.

`go test -bench . ./internal/netting` repeats our figures for `even`, `lots` and the Market tier. Its heap is small, so
collection makes the short times up to 1.7 times those above.
