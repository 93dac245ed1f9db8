# A twelfth hunt: the promises under faults

A model that wrote none of the code listed the promises, recorded what clients sent and got back while nodes failed under load, and had each record judged.
Every seed was new, and only the two failures were tried again, each after its cause was mended. The host was overloaded throughout, so no time here means anything. [Its reading of the changed tests](13-changed-tests.md#the-second-reading-of-the-changes-since-68e3ceba) is apart.

## The runs

| commit | run | seed | what it had | verdict |
| --- | --- | --- | --- | --- |
| 39e275c5 | `replay` of `messy` with random faults, 30% by venues and 30% as sides; `check`, export and audit | 52519967 | 126 fault steps, 60,680 obligations | kept |
| 39e275c5 | simulated | from 619539697 | four of 24 seeds had ended, when it was stopped for a later commit | those four kept |
| 3c7839e4 | `-play clerks`, real processes | 475262200 | 23 faults, 947 commands, 184 payments, three restored gateways | kept |
| 3c7839e4 | the market, real processes | 968338955 | 23 faults, 59,335 obligations, 325 cycles, 85 amendments, three handovers | kept |
| 3c7839e4 | `replay` of `margin` with random faults, workers, 40% by venues and 30% as sides; `check`, export and audit | 214407600 | 60,000 obligations | kept |
| 3c7839e4 | simulated, `-only dusk` | 12 from 816610209 | three nights of 120 cycles, and three on version 3 | kept |
| 3c7839e4 | simulated, `-only disaster` | 9 from 187961600 | | kept |
| 3c7839e4, with `-switch 3` added | simulated, `-only switch` | 10 from 628011832 | from version 3 to 4 | kept |
| 3c7839e4 | simulated | 45 from 620159684 | 30 markets, six disasters, five dusks and four runs of days | kept |
| 3c7839e4 | the market with `-faults liars`, real processes | 418893727 | seven faults, 37,594 obligations | kept |
| 3e1887bd | `replay` of `messy` with random faults, 40% by venues and 30% as sides; `check`, export and audit | 520557104 | 158 fault steps, 60,680 obligations | kept |
| 3e1887bd | the market with `-switch 3 -faults basic`, real processes | 575581111 | eight faults, 14,855 obligations | **failed G5, V2 and V3**, by [the judge's mistakes](#finds) |
| 3e1887bd | `-play clerks -faults basic`, real processes | 283642572 | eight faults, 446 commands | kept |
| 3e1887bd | simulated: dusk, switch, disaster, and any | 8 from 905507097, 8 from 967060939, 4 from 77113288, 24 from 372897259 | | kept |
| 9bd08a97 | the market with `-switch 3 -faults basic`, real processes | 920228446 | eight faults, 12,777 obligations | kept |
| 9bd08a97 | `replay` of `messy`, as at 3e1887bd | 712554214 | 109 fault steps, 60,680 obligations | kept |
| 9bd08a97 | simulated: dusk, switch and disaster | 8 from 506121297, 12 from 208300262, 4 from 420236128 | | kept |
| 9bd08a97 | simulated | 20 from 175592093 | | 19 kept; **175592112 failed**, by [the driver's mistake](#finds) |
| dcfa2db0 | `replay` of `messy`, as before but of 30 cycles | 324276608 | 97 fault steps, 45,510 obligations | kept |
| dcfa2db0 | simulated | 16 from 76936958 | | kept |

## The promises

The brief has five, which are the rulebook's 1 to 5. [The rulebook](../../docs/RULEBOOK.md) has the rest, and [COVERAGE.md](../../test/independent/COVERAGE.md) says how much of each a record can show.

| promises | exercised by |
| --- | --- |
| 1 to 5: one certificate, saved once, nothing made or lost, locks, order | every replay and market |
| 6 to 17, 19, 20, 22; B1 to B5, B7; D1 to D3, D5; P1 to P5, P7; H1 to H4, H6; V1 to V7; G1 to G5; R1 to R5; W1; A1 to A3 | the market |
| Q1, Q2, and the commands' exit codes | the clerks |
| 18, failed syncs; 21, a lost worker; D4, D6, L1, L2 and G6, which need a run of days | a few simulated seeds each, and no real processes |
| A7, a recovery; G7, a switch | simulated seeds |

Version 4's new rules were met as follows.

| rule | what the records had | what they lacked |
| --- | --- | --- |
| V8, V3: allowances | In the market 36 draws, 751 rejections that had to lack cover, and 31 checks of an ended mandate. The nights. | The exact amount earned: the judge has a least and a most. |
| Q3: the seal | Six instructions at restored folders, after kills. All stayed unknown, and none took effect twice. | The unlock, two copies that both run, and a folder that is copied while it is open. |
| B8: payments without ids | 38 transfers with lost answers and kills. Each repeat exited with 9, and the books had each once. | Mints, burns and reservations, and two computers at once. |
| E1 to E3: free deliveries and payments | About 800 endings of every sort, and 172 checks that no sale took a free delivery's place. | Dates, and an exchange with several sales. |
| 9, A5: a newly started council | Everything was killed at once, and service came back. | No rule of the judge says that such a council must wait for a ledger, and no run restored a whole group. |
| B4: times of finality | 14,299 times that were equal at all replicas, and 234 that were no later than three replicas' commit. | The bound of 10 s after restarts, and a time that is left out. |

**No run exercised** B6, L3, L4, P6, H5, G8, G9, R6, W2, A4 to A6 or A8, nor the brief's scale and its five-minute window.
Those have only [their own tests](../../docs/reference/TESTS.md).

## Finds

No record showed a broken promise. The independent check switched only from version 1 to 2, so nothing had judged the switch to 4 under random faults. It now does.
The rulebook said that the audit checks an excuse of netting's budget, which in version 4 it only lists. That sentence is corrected.

The first such switch on real processes failed three promises, in the first two cycles of version 4. Examples of each were worked out by hand from the record, and the service was right in them.

| the judge said | the record shows | the judge's mistake |
| --- | --- | --- |
| 14 trades were rejected as over a limit that they cannot have passed (V2, V3). | In cycle 9, version 3's queue had all 4,000 of the seller's limit. In cycle 8 it had 1,500 of a buyer's 2,000, until a revocation. | It counted only version 4's trades as open. |
| 5,000 were open against a limit of 4,000 (V2). | The queue got 4,000. The limit then rose to 13,000, and a new trade took 1,000. | It held a new trade to the limit under which the queue got room. |
| A node that lagged put off a side that is always wrong (G5). | Its reason would have been `BAD_MODIFICATION`, which [the specification](../../spec/motions.md) has such a node put off. | Its list lacked that reason, also without a switch. |

9bd08a97 mends the judge, which then passes the same record. Its rules for a network that starts on version 4 are unchanged but for that reason. The same model changed the judge, and nobody else has read that change.
No test in CI plays a switch from version 3, and none of the simulated seeds had shown these mistakes.

Seed 175592112 replaced titlenet/0 and then lost the council. The recovery worked, and the new council settled every cycle, but the checker never learnt its addresses.
It asked only titlenet/0 for the handover, 1,157 times at the retired address. It now asks each node of that group in turn. The seed then deals the same faults, recovers from the same block, and passes.
