# 124: the largest member's day

## The problem

The largest member has 2.3 million open trades at T+1. At one million its gateway could not say what to fund, [list requests to cancel](bugs/cancellation-requests-never-listed.md), or give one cycle's statement.
Each of those read every open trade, at three authorities, within one deadline.

## Where to keep the sums

| option | what became of it |
| --- | --- |
| In the council's state, as trades are tallied and decided | Reasoned. It costs every row of every member, between the cut-off and finality, and the council does not know the open cycle's holds. |
| In the shard's state | Reasoned. A shard hears of no outcome. |
| A summary for each stretch, merged at each question | Reasoned. A day has 288 stretches in each shard, with 3,000 securities each, and a hold spoils one. |
| Keep each open trade's terms beside the sums | Reasoned: 32 bytes each, and 500 MB for all large members. The feed's index has the terms already. |
| **A book for each member and shard, outside the replicated state** | Built. It has the sums, and four bytes for each obligation that say how it was counted. |

A book passes from one point to another by entering again what the cycles between decided, and what the batches between modified, cancelled or asked to cancel. To enter an obligation takes out what its four bytes say, and
adds what is true now. That can be repeated, so a step that fails or runs out of time is simply taken again. It also works backwards, which two readers around a commit need.
A suspension, a delisting or a motion that ends holds changes how untouched trades count, so the book then begins afresh. So it does when most of it falls due, since little is left to count.

The answer is the one that the full list gives, so authorities of both releases agree, and no format changed. `TestABookAgreesWithTheFullListAtAnyPoint` holds it to that at random points.
It found one mistake: the close of a repo goes by its open's holds, and a batch names only the open.

A book that is made only when its member asks would leave the first question slow at each of seven authorities. So the books of members with many dated trades are kept in the background, a second behind, and not at all while intake is busy.

## Events

A batch's filing cannot tell a side from its retry, and an expiry left no trace. Working either out afterwards would need the shard's memory as it then was. So from version 4 a shard writes about eight bytes
for each side and request that has an effect, in one record for each batch or cut. A reader scans everybody's and fetches its own rows, so there is no index. Bundles and signed trades write nothing.

The cursor has a place for each shard, each ledger and the outcomes, since no log orders them all. The call that waits is only a hint, and the page is agreed on afterwards: three nodes that each answered as soon as they had news would never agree.
Polling instead would have made 600 idle members a permanent [crowd](123-the-readers-share.md).

## Statements and messages

A statement is streamed, and not paged: a secl.010 for the day's first cycle needs all its 2.3 million rows before it has a byte, and accounts.csv checks its sums at the end. Many messages go in a tar archive, since a zip keeps its directory in memory.
The SDK decodes three equal pages once, and asks for the next as soon as one authority names it.

A sese.023 was parsed twice, and its answer read the side's status back from the network. A new side's answer now comes from its acknowledgement. That cannot tell of the counterparty's hold.

## Measured

`bench/reading`, with 15 nodes, the gateway and the load on four cores of a busy host. The member is party to every trade, in one shard and 3,000 securities.

| with 2.3 million open, 30 s after the last was booked | 68e3ceba, by the review, at a million or fewer | each call in turn |
| --- | --- | --- |
| what to fund, by account | 503 after 15 s | 0.62, 0.45, 0.06, 0.05, 0.05 s |
| the same, with 1,000 held trades listed | | 0.27, 0.19, 0.26, 0.14, 0.35 s |
| 1,000 requests to cancel | 503 | 0.35, 0.23, 0.13, 0.31, 0.13 s |
| the first page of outcomes; of exceptions; of the feed | | at most 0.13; 0.40; 0.10 s |
| from sending a side until the counterparty's feed tells of it | | 0.07 s |
| the day's outcomes.csv | `TOO_LARGE` | 250,000, 362,000 and 328,000 rows a second, with the gateway under 210 MB |
| the gateway's time for a sese.023, alone and with 100 in a call | 4.5 ms | 0.57 and 0.28 ms |

The first two calls for funding are over the target of 0.3 s. We take it that each met an authority that had yet to enter the last 2,300 holds and requests, which alone do not start the background work.
In an earlier run, 20 s after the booking and on a busier host, they took 2.3 and 1.5 s. A search took 0.9 s. At 500,000 trades, sese.024 came at 16,000 messages a second. No run had a midnight, so all these trades were waiting.

Before the SDK asked ahead and the CSV's rows were made cheaper, a row cost the gateway 9 µs and now costs 3.6. The host was much busier then, at 33,000 to 105,000 rows a second, and the two changes were not timed apart.

## What is left

- A search by reference still has the authorities read every open trade.
- After a burst of dated trades or a restart, the books lag until they have caught up, and a question then waits for its own.
- An authority that lacks a shard still adds up its peers' pages.
- When new dated trades are in doubt, funding waits for an outlook, which reads what the open cycle has beyond the tally.
