# forgotten-as-it-ends: a trade that had stayed open for days was forgotten as it ended

The review of 0856bba found it.

## How it showed

After a long halt or a queue, a trade went from open to forgotten, with no time to read its status or fetch its proof.

## Cause

The retention cut-off went by the day of the oldest unfinished cycle, and not by when that cycle was committed.

## Fix

In version 3 the council notes each commit that ends trades, and holds the cut-off at their window of dates for a day of the schedule.

## Cost

After a backlog of days, they are forgotten and archived a day later.

## Tests

`TestATradeThatEndsLateIsRememberedForADayMore`.
