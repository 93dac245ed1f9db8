# 90. Outages: the end of a day, floods, and last turns

[Entry 86](86-measuring-outages.md) left three ways in which an outage cost a trade. This one closes them, but for [one corner](bugs/last-day-without-room.md).

## The end of a last day

Room under a mandate comes back only with a commit. If an outage brings a day's last cycles together, there are too few commits left for the trades that end with it.

| option | verdict |
| --- | --- |
| Let a cycle of the next day settle them | No. It extends a signed last day (D2). |
| Put further cycles into the schedule | No. Clients of 0856bba compute the schedule. |
| Several commits in one cycle | No. Ledgers, proofs and feeds all go by one. |
| Lend several limits in the last cycle | No. One cycle would settle beyond a mandate (V2). |
| Hold each such cut until its cycle has been served | Chosen |

A cycle's day is that of its time in the schedule, so a held cut moves no last day. It is the clocks' business, and changes no replicated rule. A cut is held only if something is at stake: a dated trade, a venue's last day, or a last try.

## A flood

Entry 86 bounded the wait, so that a runaway file would not settle in full. But trades carry no time, so any bound that rejects the file can reject a good trade behind it.

| option | verdict |
| --- | --- |
| A longer patience | No. A queue that goes first for ever makes every later trade wait. |
| Newest first | No. It loses the outage's own trades instead. |
| Out of patience, stand by for the room that is left | Chosen |

The member's guard against a runaway venue is then the limit for each cycle, and revocation, which stops all that is queued. With no outage, a trade that is over is still rejected at once.

Widening the stories found a fourth way: a trade that was short only because it relied on a queued one used up its tries. It is now spared.

## Last turns

| option | verdict |
| --- | --- |
| Acknowledge no more for a last day than one cycle can try | No. That is less than a day of the market. |
| Give the last cycle the whole book | No. Its memory is the reason for turns. |
| Sweep the rest from disk, one at a time | Chosen. It needs memory for accounts, and a bit for each obligation. |
