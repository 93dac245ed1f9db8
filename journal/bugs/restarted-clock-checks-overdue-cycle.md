# restarted-clock-checks-overdue-cycle: a restart could cost a cycle its first attempt

## How it showed

CI failed `TestACycleSettlesWhenItsReceiptTakesTwoPages` once: everybody could pay, and attempt 1 was aborted for a deposit.
The council's log had the balance check of cycle 1 two blocks before 32 overdue cuts, and TitleNet's answer after them.

## Cause

From version 3, a restarted authority goes by the log until it hears a ledger's clocks, so the open cycle seems to have just begun.
If the pulses took most of a cycle to come, it voted for that cycle's balance check. With four votes from when the check was due, that made five.
The pulses then brought all the cuts at once, and the council fitted the cycle to figures from before the check.
The vote is shown by the unit test. That it was the fifth in CI is inferred from the log's order.

## Fix

A clock that is set back votes for no balance check until it has heard a quorum of a ledger.
A Byzantine authority can still add the fifth vote. That costs one attempt, as any late answer does.

## Cost

None. No ledger that is silent could answer.

## Tests

`TestARestartedClockVotesForNoBalanceCheckOfAnOverdueCycle` is new.
