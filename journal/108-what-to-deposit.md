# 108: what the console tells a member to deposit

## The problem

An operator rings a member that is short, and needs one number. The console's was [wrong both ways](bugs/console-short-by.md), by a factor of 1,000 in one case and of 240 in another.
`korvane funding` was right, but needs the member's key. The number must cost a cycle nothing.

## Options

| | Exact | Cost | |
|---|---|---|---|
| Add up the records of outcomes (68e3ceba) | No. They have no terms, no excluded credits, and old amounts for dated trades | None | Removed |
| Record each account's sums at the commit | Yes, for every cycle | Work before outcomes can be read, and a new record in every history | Reasoned |
| Run each short member's own count, through the shards' feeds | Yes | A read of every shard for each member, with its trades of later dates. To find the largest means all members | Reasoned |
| Feed the council's carried list to `council.Funding` | Yes, for the last cycle | One core of one authority, only while a page is open | Built |

## What was built

The carried list never changes, so `Council.Arrears` hands it out at once. `Funding` sums it for each party, with its rules for holds, queues, bars and free deliveries. The balances are the council's own,
looked up 4,096 at a time, as many as `GetExposure` already gathers reservations. A commit's legs are booked only at the next receipt, so `Ledgers.Balance` adds them.

`GetExposure` returns the latest count and asks for a newer one, so no call waits. A count sleeps from just before a cut-off until that cycle is final, or late by half a cycle. It looks every 4,096 rows, and gives up if another cycle is committed.
It sums about a million obligations in a pass, by member, to bound its memory.

`BenchmarkArrears` has random trades among 1,000 members in 1,000 securities. On a busy host, 10,000 took 0.04 s, a million 2.1 s and four million 7.4 s. The time is in `Funding`'s maps and large integers.

## What it leaves

- Only the last cycle has the figure. An older one lists the most that one trade lacked, and says that this is not what to deposit.
- It leaves out what was saved, held or cancelled after the cut-off, and deposits that no receipt has reported. The member's own read has those.
- If a count takes longer than a cycle, none ends. The panel then keeps its last, marked as old.
