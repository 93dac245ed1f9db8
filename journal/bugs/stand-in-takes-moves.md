# stand-in-takes-moves: one blob from a peer made a stand-in pass for the default archive folder

## How it showed

`TestDays` failed once on a busy host. All seven archive folders were away for 13 s while a day fell due to be moved. Three authorities moved it into new folders at once,
and the other four on their next try. The test then put the real folders back in place of the new ones, as a returning mount would hide them, and no node had that day.

## Cause

Without `archive_dir`, a move asked only that the folder have some blob. The scrub makes the folder as soon as a peer gives it one, and a peer can give one from its
data folder while its own archive folder is away. That this began the three folders is inferred from the logs. The rule is older than version 4. A folder that is set by `archive_dir` needs its mark, and was safe.

A first guess was that peers read from open files of a folder that had gone. Its test passed without any fix, since the store opens each file by its path.

## Fix

An unmarked folder takes a move only if it has, for each state machine, the oldest kept volume that has left the data folder. If no peer has that volume, because it is lost or because they keep fewer `archive_days`,
moves stop, and the error says to mark the folder. A stand-in can still pass if peers' data folders have all of those oldest volumes, so a mount belongs in `archive_dir`.

## Tests

`TestNoHistoryIsMovedToAnEmptyStandInForTheArchiveFolder` failed first. `TestDays` is unchanged.
