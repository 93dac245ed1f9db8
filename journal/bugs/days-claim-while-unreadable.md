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

Nobody but its author has tried yet.
