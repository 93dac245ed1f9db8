# 134: automatic credit

## The problem

When cash is scarce, leaving out a short member's trades costs 11 to 22 points of a cycle's value. T2S lends against the bonds that are being bought.
A model that calls the real netting had shown that repos of one cycle, signed shortly before the cut-off, do as well as a line that the council keeps, and better for a dealer: 99.95% against 91.3%.
They need no replicated rule. The model had an unlimited lender, and no gateways.

## What counts against the limit

| option | verdict |
| --- | --- |
| Net a roll against the close that it funds | Reasoned. Nothing links two obligations, so the open can settle and the close fail. The borrower would then owe twice the limit. |
| Lend at most half the limit in a cycle, so that every loan can roll | Reasoned. A member that needs 900 of its 1,000 would fail a trade, where an overdue close harms nobody more than a roll does. |
| Ask the network before each loan | Reasoned. It cannot show what another gateway is about to sign. |
| **A table of loans in the folder, each counted until the network shows its end** | Built. A roll needs room for both, and a loan that cannot roll is carried against its collateral. |

A loan is recorded and sealed first, and its side is then an ordinary instruction. That costs a second seal, of about 0.1 s, and leaves the path of instructions as it was.
A gateway that dies between the two leaves a loan that another sends, or that lapses. The reference comes from the trade id, so a borrower that withdraws a side and offers other terms gets no second signature.

The clock frees nothing. An overdue cycle keeps its cut-off, and can save a side long after that. So a side has lapsed only when a read that includes its cycle's commit lacks the trade.

A folder can be new, restored, or ahead of a recovered network. It then reads all the firm's open trades once, and takes in those whose ids are credit's.

## Smaller choices

- The network has no channel for a lender's prices, so the borrower keeps a copy. A loan may be for less than the lender's value, so that a price which has risen stops nothing.
  It must be for half at least, or a cent could use up the lender's daily sum of face value.
- A haircut of `0.02` may be 2% as a spreadsheet stores it. A column in which every figure is that small needs percent signs.
- A close that fails for good stops its line. Counting it for ever would need a command to write it off.

## Measured

`bench/credit` plays 12 cycles of 40,000 trades, with a haircut of 10%, limits that never bind, and the last 3.3% of each cycle's trades after the borrowers have asked.
The 15 nodes, the lender, 600 borrowers and the load shared four cores of a host whose load average was 50 to 280. Cycles and leads were stretched for that.
Without credit, the model settles 78% of `cash20` in the first cycle, and 88% of `dealercash`. The target is 99%.

| book | cycle, lead | cycles that credit missed | value in its first cycle | peak credit, of a cycle's value | finality: median, worst, ms |
| --- | --- | --- | --- | --- | --- |
| `dealercash`, 3 cycles, no trades held back | 30 s, 20 s | 0 | 99.97% | 15.8% | 125, 203 |
| `dealercash`, beside another cluster | 60 s, 45 s | 0 | **99.95%** | not printed, since the replay's watchdog ended the run | 661, 943 |
| `cash20` | 30 s, 20 s | 1 | **98.56%** | 42.2%, in up to 392 repos | 156, 631 |
| `cash20`, with leads spread by name | 30 s, 15 to 22 s | 4 | 95.49% | 42.1% | 353, 1,342 |

So **`cash20` has not yet met its target.** In the cycles that it did not miss, at most one repo failed to open, and the credit was the model's 42.5%.
All four runs are from before the gateway had its journal. Four more of `cash20` were stopped. One had a lead of 10 s, and three [missed cycles](bugs/credit-misses-a-cycle.md): two beside builds on the same cores,
and one, with the journal and a lead of 27 s, at a load of 280, in most of its cycles. We have not told that load apart from what the journal costs. The default lead of 10 s has yet to be run on a quiet host.

The limit is the readers' ration, and not the work. An authority spent about 0.5 s of a cycle on all the reads, but 600 reads of funding took 8 s when the host was calm, since its timers ran late.

### On a quiet host

With the gateway's journal, `bench/credit -cycle 20s` played five cycles of each book on 32 cores without IFMA, with the default lead of 10 s. `cash20` ran at 44848f6c and `dealercash` at d064d634, which have the same code.
**All six runs met 99%,** and none missed a cycle. The credit was still rising in the fifth cycle, so its peak is lower than above.

| book | seeds | first cycle, % of value | peak credit, % of a cycle's value | repos in a cycle | worst finality, ms |
| --- | --- | --- | --- | --- | --- |
| `cash20` | 187176, 667206, 440377 | 99.71, 99.54, 99.68 | 29.2, 27.7, 29.1 | 463, 439, 420 | 83, 75, 77 |
| `dealercash` | 302952, 256128, 506653 | 99.92, 99.97, 99.96 | 27.4, 26.2, 28.4 | 1,270, 1,270, 1,353 | 97, 47, 51 |

## What failed

- **A second look,** at a third of the lead, was to cover late trades. It doubled the crowd, which then lasted until the cut-off and held up the lender's feed: with a lead of 10 s, 14 to 152 repos opened where some 200 were needed.
  The margin covers nearly all that it could gain.
- **Spreading the leads** over half as long again did not help. Eighty members a second are still a crowd. The host was busier in that run, so it shows no harm either.
- A borrower first read its positions again for the bonds that nothing moves. `Funding` now keeps those that it has read. That was not timed apart.
