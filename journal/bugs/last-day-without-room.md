# last-day-without-room: a queued trade's last day can end before it has room

It was foreseen in fixing [outage-at-last-cut](outage-at-last-cut.md).

## How it showed

A mandate has room for one trade. An outage spares a short one, which keeps that room through the day's last cycle. A second, on its last day, is rejected. Without the outage the first would have been funded in time, and both would have settled.

## Cause

Room comes back only with a commit, an open trade is never pushed out (V3), and no cycle of a later day may settle the second (D2).

## Fix

**There is none.** Each cure that we found breaks one of those promises, or the schedule that clients compute ([entry 90](../90-outages-in-full.md)).

## Tests

`TestAShortTradeThatAnOutageSparesCostsNoOtherItsLastDay` is expected to fail.
