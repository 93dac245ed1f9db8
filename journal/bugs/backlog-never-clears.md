# backlog-never-clears: once cycles took longer to settle than they lasted, the network fell ever further behind

- **Severity:** delay
- **Who is affected:** Networks whose cycles take longer to settle than they last, even with hardly any new trades.
- **What happens:** The network falls ever further behind. Nothing is lost.
- **What to do:** Lengthen the cycle by a motion.

## How it showed

The review of 0856bba found it. Earlier runs on starved hosts had settled 97 of 232 cycles, and floods had left finality 67 s behind. **Part of this bug is open.**

## Cause

Nothing tied intake to settlement. Its window follows only the log's speed.

## Fix

Each process that takes rows has a brake (apiserver/brake.go), whose rule is in [LIMITS.md](../../internal/COSTS.md#the-scheduler). It closes the fair queue's window, so members share what is left as always.
Nothing replicated changes. An outage makes only one cycle slow, and so never brakes intake. Light callers have a small rate of their own, and a shaped trade counts for each of its parts. Until it did, the brake failed on real processes.
[The design](../88a-backlog.md) has the runs.

## Cost

In such an overload, acknowledgements wait in place of finality, and fewer rows are taken in all.

## Tests

`TestIntakeSlowsUntilSettlementHasCaughtUp` was 101 of 200 cycles behind. `TestAnOutageOfSettlementSlowsNoIntake` keeps promise 9.
`TestIntakeSlowsThoughEveryCallerIsALightOne` and `TestTheBrakeCountsEachPartOfAShapedTrade` are for those two. `BenchmarkOverload` shows a backlog clear on real processes.

## What is still open

If a cycle takes longer than it lasts with hardly any new rows, because it is very short or its carried book is very large, the backlog still grows. Operators must lengthen the cycle.
`TestABacklogClearsThoughEvenEmptyCyclesAreTooSlow` shows it in a model of one process, and `BenchmarkTooShortACycle` on real ones.

Two cures were [tried in vain](../88a-backlog.md#cycles-that-are-too-short-even-when-empty). Commit 2c950b07 passes empty overdue cycles without waiting for the ledgers, which fails at five trades a second. Commit 81bd652a also gathers the cuts.
The backlog then still grew, at a fifth of the pace, and cuts were late. Settling several cycles by one certificate would break promise 8 and D2.
