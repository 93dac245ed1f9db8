# days-claim-while-unreadable: a node claimed archived days while it knew that it could not read them

## How it showed

By tests against [days-stray-index-run](days-stray-index-run.md). In each case `may-destroy disk` could have counted a node that could not serve its history (R6).

1. Another archive folder took the path while the list of days had a change to save. The node claimed the lost folder's days until the new one was open, which takes days if its index has to be rebuilt.
2. A full archive folder had lost its index, so only its last 64 segments could be read. The node claimed the older days too, until the scrub came to one.

## Cause

1. Whoever keeps the list voids it when a folder has gone, but first waits for the next folder to open.
2. The store did not say that it had left segments unread.

## Fix

`MissingDays` counts every archived day while a folder has gone that the list has not followed, or while the open store is partial. It waits for no disk to know either.

## Tests

Both are in replica, and each failed before the fix.

1. `TestNoDayIsClaimedWhileAnotherArchiveFolderIsBeingOpened` printed `the node says that it has a day that is on the lost storage`.
2. `TestNoDayIsClaimedWhileAFullArchiveFolderLacksItsIndex` printed `without the index, the day's batch is found: false, and the node says that it has the day: true`.

The tests' `missingAtStart` now gives its new list the count of departures, as a start does. Otherwise it would report missing days whatever the lists said.

## Cost

A full folder of more than 64 segments whose index fails its check counts as lacking every day, even if the index still finds them. That lasts until a move or a repair can write to it, or a restart finds room. No format changed.

## The attempt to break it

It found no fault. By test, both tests fail if `MissingDays` does not ask `listHolds`. With the fix each passed 110 times, 30 of them under the race detector.
A store that was restarted 150 times, and opened only to read after each, was never partial.

By reading:

- The two counts of departures differ only after a folder has lost the path, which voided the list before this fix too. Every state machine has a keeper for as long as the process runs, so they agree again at its next beat.
- A list is voided before its count is raised, and a departure is counted before its folder is let go. So a caller that finds the counts equal reads no day of a folder that had been let go.
- `listHolds` takes no lock and reads no disk. `partial` is set before the store is shared.
- Only a store that may not write can be partial. The scrub goes by the list itself, and a move does not ask, so a partial store has nothing fetched that can be found, and nothing discarded.
- Making room does not by itself end the alert. The next write does: a repair within seconds if a blob cannot be found, and otherwise the next move. That is the cost above.
