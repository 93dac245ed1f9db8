# Netting for a short dealer, and for thirty million

## The problem

Two targets were missed for one reason. With the largest dealer short, the trace showed netting growing from 12 ms in the
first cycle to 60 in the tenth, when 76,000 obligations were due and 41,000 were left out; the four rounds of ordering
stayed at 28 ms. And 30 million obligations took 8 to 12 s on one core, where the Market tier has 10 s for everything.

Single figures below are from a shared Xeon, and moved by a third with its load. Those of whole clusters are from a quiet
32-core EPYC machine.

## What we had wrong

[03](03-shortfalls.md) ends by saying that the next step is to bid for securities side by side. A profile of the generated
Market cycle showed that bidding was 0.6 s of 8.3. The rest was passes over every obligation: copying them into one list,
sorting, posting, and looking for twins. So those came first.

| 30 million, 3% short, 8 cores | index | fit | together |
| --- | --- | --- | --- |
| one core | 3.6 s | 4.6 s | 8.3 s |
| no copy; both counting sorts shared among the cores | 1.1 | 2.4 | 3.4 |
| **and twins, blame and the auction in lanes** | **0.8** | **1.3** | **2.1** |

A *lane* is a run of securities. Lanes are drawn from the obligations alone, so the number of cores makes no difference to
the digest, and a test holds us to that. In a large book each lane mends its own securities accounts, seeing the cash as it
was at the start; then one auction mends the cash. On 4 million obligations that costs 0.002 to 0.02 points of value with
3% short, and 0.3 at 90% funding. A book under 250,000 has the one auction as before.

The council's own passes went too. It no longer joins the shards' obligations into one list. It keeps funds in sorted lists,
not a map. It wrote a record for each obligation that was once left out, between the verdict and its signature; now it
writes a page for each 512, made while the ledgers lock. With the dealer short, that step fell from 4-7 ms to 0.2.

We did not build netting as obligations arrive. Only the indexing could be done early, which is now 0.8 s of 10 and 2 ms
of 50; the choice of what to leave out needs the whole cycle.

## The dealer

Four cores gained a cycle of the brief's size only 1 to 2 ms: one security has a third of the trades, and the choice is serial.

| tried, on 35 cycles with a carried dealer | result |
| --- | --- |
| stop looking for credits to put back, once a harmless payment is found | auction from 13 to 4 ms, but 0.02 to 0.18 points lost elsewhere. Kept only past 1,024 left out, where it costs nothing |
| weigh 8 or 4 entries, not 32, for an account that has left out many | **three times slower** and up to 4 points worse: a poor choice costs the dealer a sale, and so more cash |
| huge pages for the heap | nothing: worst finality 79-96 ms, against 78-93 |
| stop the price of a dealer's cash creeping up | up to 4 points more value, and no quicker |
| bound exchanges by 4 steps for each obligation kept, not 16 for each due | the slowest fit from 101 ms to 56; 0.07 to 0.33 points lost at 90% funding |
| **sweep** | the auction's steps from 265,000 to 47,000, and 1.1 points more value |

The price was a real fault. Each turn raised it by a twentieth, so after 40,000 turns a cent of the dealer's cash was priced
at a thousand, and no counterparty that needed one of its payments could have that put back.

The sweep came from the quiet machine being twice as slow at this as the busy one. It has a quarter of the L2 cache, and a
dealer's purchases were visited by age, while they lie in memory by security. Now one pass finds how far back in age the
lack reaches, and a second, in the order of memory, leaves out those that nobody relies on. The auction does the last
thirty-second. Our first version let it start again from the youngest, where only harmful choices remained, and lost 0.5
points by that.

On the worst cycle that we captured, 53.08% of the value is now left out, against 54.17% before and a bound of 52.91%.

## What is left

- After thirty cycles of a dealer with no cash, its counterparties run short too. On one such book we left out 61.4% where
  the linear programming bound is 54.7%. We do not know how much of that gap is the splitting of obligations.
- At 90% funding the search is still serial: 30 to 45 ms for 40,000 obligations, and about 5 s for 4 million.
- All of this changes digests. Authorities must upgrade together.
