# 112. Knots

## The problem

A million trades with a closing auction netted for 9 to 30 s after the cut. A third of the rows come in the last second, so no draft can help.
A profile of the shape `crossing` had 85% of the time in the priced search's drain, on one core.

The cause is that **nobody in the auction holds the bonds.** One missing link leaves an account short, it opens its newest deliveries, those break other rings, and the peel opens every row.
The book then goes whole to the search. With no holdings, every account must end at exactly zero, which for each is a subset sum. The drain walks at random until it hits that.

The cure came from one comparison. In each bond we kept only the rings of one quantity that a depth-first walk finds. That lost 12 to 28% of a large bond's value, and the search's 6 s had lost 11 to 27%.

## The design

A *knot* is a security in which tight accounts pass on most of the volume ([gauge.go](../internal/core/netting/unwind/gauge.go)). Before the peel, each knot is untied on a core of its own, in linear time:

1. Each quantity is divided into shortest paths and rings. Leaving out all the paths always fits.
2. The trails are cut into stretches at dealers, and at accounts with something to spare.
3. The dealers' lacks flow to the nearest spare holdings. Then each dealer evens out with the busier ones, by a small subset sum. What remains is relayed along one quantity.

If the third step fails, the first step's choice stands. The result goes through the same levels, peel and exchanges as any other, so no promise rests on it.
The peel mends cash with other purchases first, since one tied purchase would unravel its bond again.

## What each change gained

These are percentages of the first cycle's value that were late, at a million rows with two drafts, and are exact. Seeds 1, 6 and 26 are of the shape `contested`. We tuned on these.

| | `crossing` | seed 1 | seed 6 | seed 26 | `issue`, 500,000 |
| --- | --- | --- | --- | --- | --- |
| version 3 | 8.95 | 8.21 | 7.39 | 5.67 | 2.83 |
| paths and rings alone | 8.52 | **13.25** | **10.59** | **7.71** | **3.39** |
| dealers even out | 6.03 | 7.05 | 6.91 | 6.10 | 3.39 |
| lacks flow first | 6.01 | 7.06 | 4.92 | 6.06 | 2.81 |
| outsized deliveries stay apart only where they are unbalanced | 5.96 | 6.83 | 4.88 | 5.99 | 2.81 |
| the peel widens where it overshoots | not run | not run | not run | 5.97 | not run |

The first step gave all the speed. `crossing` took 6.7 s after the cut on four cores, and now takes 0.13 to 0.16 s, with 0.4 s of processor time. Steps fell from 77 million to 3.

The last row is no part of a knot. We first blamed the knots for 0.18 points that seed 3 lost in a whole fit, and tried two cures for that in vain. The loss was in ordinary bonds:
an account that a knock-on made short opened debits only until it was whole, so one large delivery could be the search's only choice. Version 3 had hidden that by opening the whole book. Widening there won back 0.13.

A small book with many knots is fitted as a large one. At 40,000, `crossing` took 0.06 s of processor time in place of 0.9, for 0.4 points more that were late, so that was taken back. At 250,000 it took 7.2 s and now 0.23, with 1.9 points fewer.

## Fresh seeds

Sixteen markets of the shape `contested`, seeds 901 to 916, had four cycles of a million each. Version 3 had two drafts, and version 4 five mends besides, all at fixed times and with the funds of the cut-off. These are single runs.

| | best | worst |
| --- | --- | --- |
| value that was late, beside version 3, in points | -0.46 | +0.08 |
| value that was lost in the end | -0.18 | +0.02 |
| a market's slowest cycle after the cut, in processor seconds: version 3 | 0.06 | 6.0 |
| version 4 | 0.05 | 0.82 |

With seed 901, `crossing` fell from 7.6 s to 0.30 and had 0.89 points less late, and `syndicate` fell from 0.29 s to 0.05. The ordinary `short` and `auction` settled the same.

## What failed

Each is in the history.

| try | result |
| --- | --- |
| chains of exchanges among the stretches | 0.02 points, in a third more steps |
| exchanges for the largest first, in the quick search | under 0.02 points |
| relays before the dealers even out, by any route or only by short ones | no gain, or a loss |
| lacks that flow back along what is out | no gain |
| small lacks that flow only along small stretches | no gain |
| evening out with the busiest dealers first | no gain |

## Winning the value back

Beside version 3, value may fall by 0.05 points in the end, and by 0.5 in a contested book's first cycle. Three misses were known, and measuring them found worse ones.
**Where speed and value cannot both be had, value now wins.** The values are exact. The times are processor seconds of single runs on a busy host.

| miss | cause | change | version 3 | before | after |
| --- | --- | --- | --- | --- | --- |
| `cash10` at 3 million names a dealer | the caps on exchanges | They are gone. | none | one | none |
| the same, % lost in the end | knots, which know nothing of cash or age | None is untied while members lack 2% of the book's value in cash. | 7.17 | 7.43 | 7.16 |
| `cash10` at 500,000 with five mends, and no knots | many small repairs | A mend then does nothing. | 8.07 | 8.34 | 8.02 |
| `crossing` at 40,000, over two cycles | knots | Books of up to 65,536 go to the search, which takes about 1 s. | 2.99 | 3.10 | 2.99 |
| 20,000 in open rings, % late | evening out | A second fit, without knots. | 8.15 | 10.80 | no more than version 3 |
| 270,000 in rings with lots of up to 10,000 | the same, and the cap on the drain | That too, and the search is capped only above 2.1 million. | 7.62 | 30.38 | 7.62 |

The second fit is made if a bound shows that the knots may have wasted 0.05 points, and a further 10 points times the share of the obligations that are in no knot ([doubt.go](../internal/core/netting/doubt.go)).
**That allowance is empirical, and no proof.** The bound is 2 to 5 points below `crossing`, where the search wins at most 0.4 and takes seconds. In a book of nothing but rings, a gap of 2 hid a win of 1.
Seven such books of 100,000 to 500,000 then settled as much as in version 3 or more, in up to 1.4 times its steps. `cash10` at 3 million takes 7 to 16 s again, as in version 3.

The million-row `crossing`, `syndicate` at 600,000 and seeds 901 to 916 chose as before. Six new contested seeds of a million, 2001 to 2006, all lost no more than version 3, both at first and in the end.
Five new small books of 70,000 to 200,000 had at most 0.25 points more late, and 0.04 more lost. `ninety` at 500,000 had 0.26 and 0.046. Most of these ran before the last two changes to the rule on cash.
After them, a new seed of `cash10` at 3 million, with five mends, lost 7.19 to version 3's 7.20. With the mends still made it had lost 7.28, and named a member.

| try or guess | result |
| --- | --- |
| the caps cost `cash10` its value | No. Without any of them it lost 7.42. |
| the wider peel did | No: 7.44 without it. |
| only small lots suffer, so leave those to the search | No. With lots of up to 300, rings lost 18 points more than in version 3. |
| a member's lack counts for at most 0.5% of the value | `cash10` then showed 0.6% of its 7%, which is nearly all a few dealers'. A member now counts by its share of the signatures. |
| the allowance by the share of value outside knots | An auction of large lots in a million rows had the second fit, which took 17 s and won nothing. |

## What is left

- **Rings with no large dealer can still settle less than in version 3,** by as much as the allowance below, where they are only a part of the book, and by more in a book of over 2.1 million.
  We found no such miss among the generator's shapes, and did not hunt for one. The gap is in evening out, which pays for the last few units with whole deliveries.
- A book that is nearly all open rings takes version 3's time again, and so does an auction in a market that is very short of cash.
- **Resellers with no other purchases, who each lack a few cents, are as slow as before.** Leaving out a chain changes every margin along it, and only tied purchases can then mend the cash.
  `syndicate` with 6,000 members took 7 s in both versions, and at 40,000 rows 1.7 s.
- A knot is untied afresh at each repair, so a repair leaves knots of over about a million deliveries to the peel. A whole fit takes 8 million, which need about as much memory as the largest search.
