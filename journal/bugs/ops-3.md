# ops-3: after a repair of the schedule, `status` said SETTLING while nothing settled

## How it showed

With early cycles unsettled and a ledger cut off, `korvane status` exited with 0, and `korvane_cycle_late_seconds` was 0.

## Cause

Lateness was measured from the cut-off of the oldest unsettled cycle. A cycle that was cut too early keeps a cut-off in the future.

## Fix

Both go by `Network.FallsDue`, which is the first time at which the schedule counts that cycle as due. For a cycle that was cut too early, that is the opening of the cycle that the repair moved.
So a backlog of early cycles is late at once, and not only from the new cut-off. `Cutoff` is unchanged.

## Tests

`TestStatusSaysThatCyclesAreLateBehindThoseThatWereCutEarly` is the case that first showed it. Before the fix it printed `nothing can settle, yet korvane status exits with 0`.

## Cost

After a repair, `status` says LATE until the early cycles have settled, where it said SETTLING. `due_ms` has that meaning too.

## The attempt to break it

A second reader held `FallsDue` against `Due`, by reading, for schedules with a change of the cycle's length before or after a repair, and with two repairs. They agree, and nothing else measures lateness from a cut-off that may lie ahead.
