# last-day-without-room: a queued trade's last day can end before it has room

## How it ended

Version 4 has [allowances](../102-allowances.md), so a trade on its last day needs no other cycle's room. All four stories of `TestNoTradeTakesTheRoomOfAnothersLastDayInAnOutage` now settle it. A venue that is back only after the day's last cut still misses that day, as any sender does. Version 3 keeps the old rule, since its histories must replay.

## Record, from version 3

It was foreseen in fixing [outage-at-last-cut](outage-at-last-cut.md). **It is fixed only in part.**

## How it showed

A mandate has room for one trade. An outage spares a short one, which keeps that room through the day's last cycle. A second, on its last day, is rejected. Without the outage the first would have been funded in time, and both would have settled.

## Cause

Room comes back only with a commit, and a backlog's cycles commit with no time to fund between them.

## Fix

If an outage reaches a day's last cycle, an earlier cycle waits for funding before it lets a venue's short trade keep its room. That mends the case above.

## Cost

Such a backlog can begin up to a cycle later, whether or not any trade is on its last day.

## What no fix can mend

The day has a fixed number of commits, none may pass a mandate (V2), and no later day may settle the trade (D2). So it can have room only in another's place.

| the other trade | why it cannot give way |
| --- | --- |
| is never funded | It is open (V3), and a late cycle may not use up its tries (promise 11). |
| is funded only in a later try | Until then it looks like the first kind. Waiting for all its tries would mend this case, but would stop all settlement for `carry_cycles` + 1 cycles, where D2 allows one. |
| would have been over without the outage | Trades carry no time. Of three that were held up, the first two may have been meant for one cycle, or the last two. The log is the same, and another trade would have settled. |
| was sent later, and was within the mandate | It is open (V3). This case came with the fix of [lent-room-passes-mandate](lent-room-passes-mandate.md). |

The last case has no way out. The later trade was within the mandate when it was saved, so it must stay open (V3). Beside it the earlier one is over (V2), and it cannot settle first, since cycles settle in order.
To count the earlier one against it would make a trade revocable that V3 calls safe. To put it off, a shard would have to know the open amounts, or stop the venue for all of a ledger's outage (promise 9).
We keep the fix that brought the case. Without it a member pays beyond its limit, which cannot be undone, whereas a rejected trade can be sent again.

A venue that takes over 10 s to send again also finds the missed cycles cut. Any wait for it has some bound, and delays everybody whenever no venue has anything to send.

## Tests

`TestAShortTradeThatAnOutageSparesCostsNoOtherItsLastDay` was expected to fail, and passes. `TestNoTradeTakesTheRoomOfAnothersLastDayInAnOutage` is expected to fail.
