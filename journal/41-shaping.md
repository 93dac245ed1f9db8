# 41. Shaped trades

When every account holds 90% of its need, netting settled about half of the value. A better search adds two points, because the trouble is in the trades: an
account that is a tenth short of one large delivery delivers nothing, and its buyer then fails in turn. Partial settlement by the service would cure that,
but an obligation would no longer land in exactly one cycle. So the parties may instead sign a *shape*, and the trade is then several obligations.

## Who divides

| option | verdict |
| --- | --- |
| The members send the parts as trades, under ids such as `T1/2` | No. Nothing stops the whole trade from being saved beside them, a part's id can be that of a real trade, and each part costs two signatures. |
| The council divides at the cut | No. It is work between the cut-off and finality, and netting, exceptions and proofs would all need a second index. |
| **The shard divides as it saves** | Parts take consecutive positions and have no identities. The council and netting are unchanged. |

The first two were only reasoned. The shape is a field of `protocol.Terms`, so the tests that find those fields by reflection made it signed, saved and a
cause of conflict. The encoding and the index entry put it behind a mark that is no date and no quantity, so an unshaped obligation's bytes are as they were.
Each batch's summary, and each row proof, is longer by a byte or two.

A proof must find a part's position from its batch. The batch's summary therefore lists the shaped rows, as it lists those that saved nothing. That tells
a neighbour how many parts some nameless rows had. Putting the position in each acknowledgement would have hidden that, at a cost to every answer.

## The division

Each part takes half of the units that are left. Rounding each part's cash and giving the last part the rest can leave that one many cents off. So the cash is
rounded on the units that are left, and a part gets the difference between two such sums. Each part is then within a cent, and the sum is exact.

The shape is an exact count. A shape that the trade cannot fill is refused, so that two signed shapes never mean the same parts. `Terms.Shaped` and
`korvane sign --shape` choose the largest that fits.

## How much to shape

These are checked records of the running cluster, on seeds 1 and 2 of a market of 40,000 trades. The threshold is in cents.

| rule | netting | obligations, times the trades | value settled |
| --- | --- | --- | --- |
| none | old | 1 | 50.6%, 51.0% |
| five parts above 10,000,000 | old | 1.80, 1.79 | 88.6%, 88.4% |
| **halve down to 4,000,000** | old | 1.87, 1.85 | 90.2%, 89.9% |
| halve down to 3,000,000 | old | 2.08 | 91.0% (seed 1) |
| halve down to 10,000,000 | deep | 1.38, 1.37 | 86.5%, 86.0% |
| above 10,000,000, halve down to a quarter of that | deep | 1.78, 1.77 | 89.2%, 88.9% |
| **halve down to 4,000,000** | deep | 1.87, 1.85 | 90.5%, 90.2% |

Halving down to the threshold was at least as good for its number of obligations, and needs only one setting, so `korvane replay --shape` does that. The other rules were
one line each in `replay/shape.go`, and were not committed.

I expected the deep search to add as much to a shaped book as to a whole one. It adds 0.3 points where it added two, and takes about three times as long.
[PERFORMANCE.md](runs/performance-of-version-1.md#shaped-trades) has the times. Its cheap test does not see that, and could be taught to.

## What else it touched

- **A shaped trade is never "settled".** Its state is `shaped` for good, even when all the parts end alike, so a program that knows nothing of shapes cannot mistake it.
  In a feed each part has its own quantity and cash in the usual fields, so such a program still adds up right.
- **The limit.** Each part counts. With a limit below 16 a shaped trade could wait for ever, so two members who have used nothing may always make one.
- **The budget of no-op rows.** One shaped trade can push sixteen other rows over a limit, after they were let in as new. So it gives a row of the budget back
  for each part, and takes a place for each among the rows that are exempt. That is reasoned, and no test races it with shapes.
- **A status call** can now have 65,536 statuses. Parts go without their sentences of advice, and count against the caller's share until they are read.
- **The simulator** first cancelled a partly ended trade once in 300 seeds. Its members now look for such trades, and did so 131 times in 1,500.

## Not done

`test/independent` decodes the proof of a part, and checks it against the vectors, but its load has no shaped trades. Members cannot choose the sizes of
the parts, or a lot size that every part must be a multiple of.
