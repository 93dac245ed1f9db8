# loan-lapses-by-old-timetable: a lender that has just started frees the limit of a loan that can still open

## How it showed

It was found by reading, and shown by `TestALoanDoesNotLapseByAnOutdatedTimetable`.

## Cause

A gateway begins with the genesis. If an amendment had shortened the cycles, that timetable put the last committed cycle in the future. So a loan of the open cycle that was not yet matched seemed to have lapsed, and no longer counted, though the lender's side could still match.

## Fix

The loop reads the amendments after the last committed cycle, and before it judges any loan.
