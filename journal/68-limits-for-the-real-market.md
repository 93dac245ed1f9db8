# 68 Limits for the real market

## The problem

The first defaults were chosen so that the worst case fitted 2 GB. `dated_total` was then 5% of one day's trades, and a review found three consequences.

- One pair's two days at T+2 were all acknowledged, and 26,000 of 76,000 were then rejected as `DATED_LIMIT`.
- Twelve members without funds held two dealers to 200 of 2,000 trades a cycle.
- A two-hour outage took four more hours to clear, since the missed cycles' limits were lost.

No benchmark saw any of it, because `replay` lifted the limits. The options below that were not built were rejected by the arithmetic given, and not by measurement.

## Dated trades: a place before the acknowledgement

Only a shard can push back, and a shard hears of no outcome.

| how a shard counts | what the market needs | verdict |
| --- | --- | --- |
| until the settlement date | 35 million | Bounds nothing that fails: a league adds 86 million a day, for 30 days. |
| by counts that five authorities attest after each commit | 35 million | Exact, but it adds a claim to every cycle, and a halt would close intake. |
| **until the last day, or a cancellation** | 81 million at T+3 with 3 `fail_days` | Chosen. It needs only the log, and an outage changes nothing. |

The price is that a trade which has settled keeps its place. A member that gives every trade a last day 30 days off needs four times the places.
The total is 400 million because half is common, and a trade counts in both parties' portions: with weights, each portion is then 1.23 times the member's need.
Weights taken from one sample with no floor put off 1 trade of a day's 4,000 in the scaled test. So the advice is to add a floor, for small members.

## A cycle's intake

Equal portions leave the largest member 200 trades once the common half is gone. Weights were ruled out here, and so was past volume, which a league can make for nothing.

- *A larger total alone* stops twelve members, and not fourteen.
- *A threshold on all of the total*, as in a switch's shared buffer, holds a lone pair to a fifth of it.
- **The same threshold on three eighths, after the common half**, was chosen. A member gets more while it leaves four times its own count free. Pairs that come one after another each take a fifth
  of what is left, so the room shrinks by 0.8 a pair, and a large league still wins. Twelve leave room for a cycle of twice the usual size.

## After an outage

A bucket that fills in every quiet cycle would let a league dump millions on any morning. So only *missed* cycles count, which are those that one cut both opens and closes.
They hand on their limits, and up to eight times `obligation_total`, which is the 4.8 million of ten hours. Members and venues share that, because it is all in memory at once.

## Mandates

The first plan was to carry a trade that is over its mandate, with a new state in statuses, proofs and the audit. That was not needed for a halt or a ledger's outage. A cycle is tallied
after the commit of the one before, so the room is back before the trade's own cycle judges it. It is judged a second time there, by the lowest limits since it was saved, which makes a revocation reject it.

That does nothing for an outage of the council, where 120 cycles' trades arrive in one. There the shards pace each mandate at three quarters of its limits in a cycle, before the acknowledgement.
A shard does not know what is carried, so a member with over a quarter of its mandate stuck can still have trades rejected. A queue drains only as fast as the mandate allows.

## What it costs

Two members can again have millions due in one cycle, which [a lower limit](bugs/known-inventory-pair-costs-an-attempt.md) had ruled out. Such a book once took an attempt 22 s.
No limit can both stop that and hold a member that is a party to half of 11.5 million, unless weights are set.

## Dated workloads

A replay crosses one midnight, by setting the nodes' clocks back. Several would need a restart for each, because a node does not follow a jump of its clock.
Earlier days are played on one date, which builds up the same waiting trades.

## The attempt to break it

- Fixed: [a small venue's queue ended everybody's catching up](bugs/outage-venue-spends-all-room.md).
- Open, with tests: [the pace of mandates](bugs/outage-mandate-pace.md), [a league after an outage](bugs/outage-league-takes-room.md), and [a pair's dated book](bugs/dated-pair-delays-finality.md).
- By reading only: both SDKs take a put-off as no answer and never as a refusal. The market's 81 million places fit the common 200 million, and its largest member's 40 million fit its 50.
  At 11.5 million a day, that member's limit is full once places are held for nine days.
- Six seeds of the whole-node simulation passed, and six planted bugs of mandates were caught.
- Not reached: weights, the alerts and the runbook's motion on a cluster, a mandate that waits across the switch, and anything at full size.
