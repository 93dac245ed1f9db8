# 120. One more try

## The problem

Pausing two replicas of a ledger for 1.6 s over a cut-off delayed that cycle by a whole cycle, and each of the next four aborted once.
[Version 3](86-measuring-outages.md) gives back the time to fund by making the cycle wait, so the 97% that lack nothing waited for the few on their last try.

## The options

Only the chosen ones were built.

| question | chosen | lost |
| --- | --- | --- |
| Who is spared | All that fails in a disturbed cycle, as in a late one. Later cycles then need no rule at all. | Only what is on its last try, and met the outage earlier. It needs fewer places, but each of the next cycles must look back, and a client cannot tell from one cycle what counted. |
| The bound | Four for each obligation. The council keeps the numbers of the last four such cycles, and an obligation's first cycle says how many it has met. | A count in each obligation, which is another column for millions. A bound on the run of cycles, which gives nothing to a trade that comes at its end. The count of all that spared it, which one long outage uses up. |
| How a client tells | A cycle that is `disturbed` and not `late`. | Calling it late. Old programs would count right, but the word would no longer mean behind the schedule, which the checks hold it to. |
| No place to spare | Version 3's wait, for all that was open in that cycle. One number remembers the last such cycle, and the switch sets it too. | Working out for each obligation whether it was spared every time. An absence includes the calm cycles between two outages, so that would wait when nothing was owed. |

Four is the default number of tries, so an obligation that has used them all has had its whole time again.

## Results

Each fault is a pause of 1.6 s over a cut-off, with 20,000 trades a cycle, 3% short, and mandates. The 15 processes had four cores of a host that was busy with other work, and every record passed `korvane check`.

| ms from the quorum's return to finality | before, with cycles of 8 s | now, likewise | now, with cycles of 6 s, data in memory and quieter cores |
| --- | --- | --- | --- |
| two replicas of a ledger | 7,244 | 1,427 | 574 and 109 |
| three authorities | 10,515 | 2,239 | 617 and 610 |
| later cycles that took a second attempt | 8 of 12 | 0 of 12 | 1 of 10, for a cause that we did not find |

Calm cycles took up to a second in the first two columns, and about 130 ms in the last. Three more runs of the last kind, on cores that other tests had filled, took from 0.4 to 4 s. One of them had 30 ms between sites.
In the simulation, where load plays no part, 18 pauses and partitions of that length were final 0.13 to 0.44 s after the return. Six under version 3 took 4.8 to 7.6 s.

One more thing can still delay a cycle. While a book is over its total, a dated obligation that fails on its last day may have had its last turn, so the cycle waits as a day's last does. That took about 3 s in the same simulation.

## What it costs

- **The record's rule changes.** It said that every cycle which is not late counts as a try, which is why entry 86 turned this design down. No design keeps that, the time to fund and a prompt commit together.
  `attempts.csv` now has the column `disturbed` if any cycle was, and the check lets such a cycle not count. A run without an outage writes what it did.
- A short or holding party binds its counterparty for up to four more cycles.
- An attempt that was made before the word of the outage, and rejects something, is aborted once. Its proposal commits to the rejections. The next is netted afresh, without the drafts.
- The cut no longer waits for a release or a purchase, since the extra try takes those. A trade that finds no place gets time to deposit, but not that.
- The cut waits 10 s for revocations only after the council has been away for as long. After a shorter outage, a thief whose rows come first can use the two limits that it earns. We first required a whole cycle's absence, but a member would then have tried to revoke for minutes in vain.
- Near the end of a day, only the last cut waits after less than a cycle's outage.
