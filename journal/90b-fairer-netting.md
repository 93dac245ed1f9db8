# 90b. Fairer netting in version 3

## After an urgent exchange

| option | verdict |
| --- | --- |
| Make every excluded obligation a claimant | No. That is quadratic in a dealer's account. |
| Look again only at the accounts that changed | No. A dealer's cash bears on exchanges in every other member's accounts. |
| Run the last stages of a large fit again, in turn with the urgent exchanges | Chosen. It needs no second code for exchanges by age. |

Both kinds keep to one order, so the turns end. They also have a bound, and whoever is then still owed an exchange is named.

## Sales in pieces

A carried delivery is put back, and the accounts that this makes short leave out their newest debits. Without a bound, one trade could unravel a market that has nothing to spare.
A bound on the number of debits would be passed by selling in more pieces. So the bound is on members: four. A wider one would win little, since a seller may mark a sale urgent anyway.

## Pledges

A small buyer may have one cycle in which it can pay for a large purchase, and rounding gave that cash to newer ones. In a passing shortage the priced search now begins with such purchases kept. This is the design of commit 0579c5ac, which was tuned on seeds 1 to 24.
On those, version 2 rejects 194 trades, version 3 rejects 156, and the greedy clearer 217.

## What it costs

Twelve cycles of 40,000, on seed 1, from `BenchmarkSteadyState`. Times are the worst cycle of one run on a shared host.

| market | % late, version 2 and 3 | rejected | ms |
| --- | --- | --- | --- |
| `brief` | 2.89, 2.89 | 9,833, 9,833 | 6, 8 |
| `dealer` | 29.52, 29.52 | 12,378, 12,378 | 313, 333 |
| `squeeze` | 3.33, 3.75 | 34, 29 | 74, 57 |
| `fails` | 4.74, 4.98 | 3,066, 3,062 | 30, 135 |
| `broker` | 6.26, 6.93 | 4,372, 4,423 | 2,131, 2,311 |
| `tight` | 29.70, 30.60 | 22,176, 21,946 | 93, 112 |
| `bare` | 18.68, 18.27 | 20,435, 20,309 | 3,820, 3,684 |

None of them names a spender.
