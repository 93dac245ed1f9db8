# audit-fails-dequeued-rejection: the audit failed a sound history with a queued trade that proved short

## How it showed

`TestShortRun` failed at b05c562e. The audit said that a trade of cycle 15 was rejected in cycle 28 without the time to fund that an outage took. That history was not kept, so it is an inference that the trade had been queued.

## Cause

Since [queued-trade-loses-time-to-fund](queued-trade-loses-time-to-fund.md), the council counts such a trade's time from its first try. The audit still went by the cycle for which it was saved.

## Fix

The audit wants no wait if all its tries came after the outage. It costs nothing.

## Test

`TestAHistoryWithAQueuedTradeThatProvesShortPasses` got the same finding without the fix.
