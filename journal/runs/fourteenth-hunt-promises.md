# A fourteenth hunt: what is new since 8de6182f

A model that wrote none of that code recorded what clients sent and got back while nodes failed under load, and had the records judged.
All runs shared four cores with the long suites, on a host of 32 whose load was between 130 and 730. So no time here means anything.
**No record showed a wrong answer or lost data. No market on real processes came to its end,** so that check is still owed, on a quiet host.

## The runs

| commit | run | seed | verdict |
| --- | --- | --- | --- |
| d064d634 | simulated: any | 22 from 477746671 to 477746694 | kept |
| d064d634 | `-only disaster` | 12 from 414255736 to 414255832 | kept |
| d064d634 | `-only dusk` | 8 from 825802665 to 825802721 | kept |
| d064d634 | `-only switch` | 8 from 898841018 to 898841062 | kept |
| d064d634 | seeds that were still running when the time was up | 477746690, 477746695 to 477746697, 414255840, 414255856, 825802729, 825802737, 898841075, 898841084 | none |
| f6cf8c6b | simulated, and ended early as they waited for the host's disk | 777919456, 491588984, 87799393, 133334440 | none |
| f6cf8c6b | the market on real processes, `-faults basic -drafts -cycle 3s -rate 100` | 64613936 | **failed 4 and G1**, by [a stall](#the-stalls) |
| f6cf8c6b | the same, with its folders in memory | 64613936 | **three cycles in 70 s**; we ended it unjudged |
| 8de6182f and d064d634, side by side | the market with a ledger out of reach, at `TestShortRun`'s rate and cycle | 1 | **both stalled**; we ended them after two minutes |
| d064d634 | the clerks on real processes, `-cycle 5s`, with all 15 nodes killed at once, and the restore as the dealer's only round | 730418266 | kept: 87 commands, 27 payments and 17 beliefs about trades |
| f6cf8c6b | the clerks with a planted bug | 5 | none: it ran out of its four minutes |
| d064d634 | the same, `-cycle 5s`: a restored gateway neither catches up nor locks | 5 | failed Q1 and C1, as it should. The replayed transfer was `saved` all the same, and the new rule caught the bug. |

A simulated seed that passes prints nothing until its batch ends. These are counted by their folders, which only a pass removes.

## The stalls

The market's log ordered six blocks in three minutes. The fifth approval of its first motion was in the last of them, and no cut followed.
So G1 failed only because the run was given up: that rule does not ask whether there was a later cut. A few minutes later a sync on that host took 0.15 to 1.5 s.
The run in memory shows that the disk was not the only cause. In the next run, all 15 nodes together had 0.8 of a core.

[`TestShortRun` had stalled](../131-default.md) at a load of 160. **The spare threads were not the cause:** the check gives its nodes `GOMAXPROCS=2`, which turns them off.
Its second cycle already took 1.8 s, with no trade and before any node was killed. It went on to settle a cycle about every 3 s until it was given up, so nothing hung.
Side by side, the nodes of 8de6182f had 96 processor-seconds and settled one cycle, and the new ones had 94 and settled six. The old ones' fault had not yet ended.
So starving stalls the old code too, and nothing points to a regression. One pair of runs so starved cannot rule out a small one.

## The promises

The brief's five are [the rulebook's](../../docs/RULEBOOK.md) 1 to 5. [COVERAGE.md](../../test/independent/COVERAGE.md) lists them with all the others. We did not count which of the passing seeds drew a default, a holiday or an account.

| what is new | what the judge covers | what it does not |
| --- | --- | --- |
| The calendar (D7) | A holiday that is declared and taken back, refusals, and last days | A closed day that passes, `trade_days` over one, and forward sides |
| Default (J5, J6) | Closes that end as `DEFAULTED`, and no others | Giving up a close, and a defaulter's accounts |
| Client accounts (N1 to N4) | Assets that stay apart, the owner's suspension, and a move | Limits by firm, gateways, and a recovery with accounts |
| Coupons and redemptions (K1 to K3) | Nothing | All |
| Parts of reservations (13) | Races, certificates, lists and statements | |
| Credit (Q4) | Nothing | All |
| The gateway's journal (Q3) | One restored folder, among the clerks | Two hosts, the lock, the archive, and authorities that lose records |
| Mends and knots (1, 2, 11) | Small books, whose cycles the audit nets again | A vast knot's sample, and a stage that reaches its most steps |
| Flow control (19) | Refusals and retries | A rush at which venues' credit matters |
| The queue of checkpoints' saves (17) | Kills and restarts | Its limits of 96 and 128 MB, and a wait of 12 s. We read it and found no fault: the archive reads all sealed records, newest first. |
| Spare threads | Nothing | The harness and `localnet` both set `GOMAXPROCS`, so their nodes never run as a real one does by default. |

The reading of the changed tests [found two gaps](13-changed-tests.md#the-reading-of-the-changes-since-8de6182f), which are closed.
