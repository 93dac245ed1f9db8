# queue-jams: the trades that have a mandate's room need those that wait for it

## How it ended

Version 4 has [allowances](../102-allowances.md) and no queue, so a backlog's purchases and sales are netted in one cycle. `TestAFlatDealerLosesNoTradeToAnOutage` and `TestTenHoursOfOutageCostNoFundedTrade` guard that. Version 3 keeps the old rule, since its histories must replay.

## Record, from version 3

The eleventh hunt found it twice on real processes, as queue-deadlocks-flat-member and member-rule-deadlocks-queue. Neither lost a trade without an outage.

**How it shows.** A dealer with no cash and no bonds buys and sells back to back at venues. After an outage of 8 cycles, 10 of its 24 sets were rejected as `SHORTFALL`, some 25 to 40 cycles later.
Under the rule `member`, a firm sold on each purchase by a signed trade. After an outage of 5 cycles it was left out of every cycle whole, and lost all ten trades.

**Cause.** Room goes to each trade by itself, oldest first, and netting comes afterwards. So one leg of a pair can have the room that the other needs. The first is short, and is spared only while there is credit.
Under the rule `member`, the sales that await the queue make their seller short, and so take with them the purchases that have room. The hunt inferred the first cause from the code, and the test shows a jam of that kind.

**Fix.** None was built. These were weighed:

| option | verdict |
| --- | --- |
| Spare those with room for longer | Nothing moves, so that only delays the same rejections. |
| Put a short trade back in the queue | One that was within its mandate is open for good (V3), and a revocation could then stop it. It would also be first in line again. |
| Give room to sets that net | Trades carry no time, so the sets must be searched for, within every mandate at once. And room is given at a trade's place in the log, before any balance is known. That is a new design of netting and of mandates. |
| Under the rule `member`, leave untried what awaits a queue | That is known only from an attempt's shortfalls, so it needs a second netting in each attempt, which the audit must repeat. It would cure only the second case. |

A member that raises its mandate before the credit is spent gives all its trades room at once.

**Test.** `TestNoQueueJamsThoughEveryTradeIsFunded` is expected to fail, under each rule.
