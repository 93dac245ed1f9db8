# 102. Allowances in place of queues

## The problem

A mandate bounds a member's open trades from a venue, and room comes back only with a commit. So any outage changes who has room. Versions 2 and 3 tried to undo that afterwards, with [queues](73-queues-after-an-outage.md), credit, patience, lent room, yielding and standing by: about 1,900 lines.
Each hunt found another story in which they lost a funded trade. Six were open at 68e3ceba, and two of those had no whole fix: [queue-jams](bugs/queue-jams.md), [last-day-without-room](bugs/last-day-without-room.md), [queue-spares-only-a-portion](bugs/queue-spares-only-a-portion.md), [queued-behind-a-flood](bugs/queued-behind-a-flood.md), [queue-spares-a-defaulter](bugs/queue-spares-a-defaulter.md) and [no-day-archived](bugs/no-day-archived.md).
No design can keep both "no outage costs a trade" and "no cycle settles more than one limit". Queues kept the second and broke the first.

## The options

A model with toy netting compared three designs, on 1,941 good trades and an outage of 120 cycles.

| | shards count by the schedule | the same, judged by the council | allowance |
| --- | --- | --- | --- |
| trades lost, with the outage told first | 0 | 0 | 0 |
| with rows ordered before it is told | 0 | 1,060 | 0 |
| if the venue sends again slowly | 531 | 782 | 120 |
| limits that a thief settles at once, with no fault | 288 | 288 | 1 |
| after ten hours, with a revocation behind its rows | 121 | 121 | 1 |

Counting by the schedule lets failing trades pile up and settle together, even on a calm day. So we chose the allowance, and gave each mandate a signed cap, since the member bears the risk.

## Where the product differs from the model

- **A party that has room needs no allowance.** The model has both parties draw. Then one counterparty with an older mandate, even one without limits, would sink every trade of a backlog. Using room first accepts all that the model accepts, and binds nobody further.
- **A revocation counts until the commit**, and not only until the netting. Version 3's abort for that was already there.
- **A third attempt keeps the allowances of the second.** It is fitted inside the cover of the second. If a raised mandate could add trades to its book, they would be excluded though funded. Starting over for each change would let one member stall a cycle for ever, so only an ended mandate or word of an outage does that, and each can do it once.
- **The cap bounds all draws until the allowance lapses.** A bucket that refills would let a thief draw one more limit in every cycle of a ledger's outage, whatever the cap.
- **The first cut waits only for the council's absence.** A shard's absence holds up no revocation, and ten hours without cuts would stop motions too.
- **What is queued at the switch goes ahead of new trades**, as it was promised. Letting both have the room would pass the limit of a mandate that has no allowance.

## What failed

- We first counted a cut ahead only if it was two cycles overdue. One of last-day-without-room's four stories then still lost its trade, so a cut that waits into the next cycle counts too.
- The model's cap bounds only the draws since the last lapse, and so did ours at first. An attempt to break it dated its trades for one day, and drew the cap again after each of four short outages: [cap-forgets-open-draws](bugs/cap-forgets-open-draws.md).
- We first dealt allowances only in a first attempt. A cycle that became late before its second then took a fourth, which the simulation of the state machines found in five of its suites.
- Version 3's stories, played with and without an outage, lose trades under version 4 if the venue also sends what would have been over anyway. That is the flood, and the rulebook does not promise otherwise. With those left out, 200 stories lost none.

## Results

On the state machines, with five-minute cycles, ten hours without the council, a ledger or one of two shards cost none of 738 trades of three dealers who own nothing. A thief who sends 200 limits after ten hours settles 122, or 13 under a cap of 12, or 1 if a revocation follows its rows.

`BenchmarkMandates` has ten million trades from four venues, and ran twice for each figure on four shared cores. Judging those within their limits takes 226 ns a trade before the cut, against 229 at 68e3ceba.
If 9.7 million are over and 3 million of those are covered, the cycle spends 2.5 s after the cut before it can net. That was 4.2 s while the pass kept its figures in maps. A cycle without credit skips the pass.

## The frozen package

Package `queues` has versions 1 to 3, and package `exposure` the sums that all versions share. Version 4 calls the first only while something is queued.
We first had its judge keep the council's book behind an interface. A state machine may hold only data, so the council now passes that to each call.
