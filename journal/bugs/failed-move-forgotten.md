# failed-move-forgotten: a move to the archive that failed showed only in the log, and a restart forgot it

## How it showed

The review of 0856bba found it by reading. The archive folder is full or away when a day is archived.

## Cause

A move was asked for once, in memory, as the day's index was removed. The next came a day later.

## Fix

A move that fails is noted in the data folder, and made after the next start. It sets `archive_move_failing`, which raises `KorvaneArchiveIncomplete`.

## Tests

`TestAMoveThatFailsShowsAndIsMadeAfterARestart`, `TestMissingArchivedHistoryFailsStatusAndRaisesItsAlert`.
