# days-list-overtaken-by-move: a list that was saved late paired the mount point again

## How it showed

By a test against [days-folder-goes-and-returns](days-folder-goes-and-returns.md). The node had looked which folder was there, and was held up before it saved its list of days, as by a slow sync in the data folder.
Meanwhile the storage was mounted, took a move and was lost. The mount point then got the new token and the old list, so the node claimed a day that was on the lost storage, even after a restart.
`may-destroy disk` would have counted it (R6).

## Cause

The handle showed that the folder was the one that the list was about. Nothing showed that the list was still true of it.

## Fix

A folder is paired and given a list in one step, under the lock that a move needs to change the token. That step fails if any other folder has been open since the list's folder was chosen. The next beat voids the list.

## Tests

replica: `TestAListThatAMoveHasOvertakenIsNotSaved`. Before the fix both of its cases printed `the node says that it has a day that is on the lost storage`.

## Cost

A move may wait for one list to be written. No format changed.

## The attempt to break it

Nothing was found. By test, both cases fail without the new condition, and pass 40 times under the race detector. The test starts none of the node's tasks, so it has no race to lose.

By reading, a move takes `pairing` and then `changing`, and whoever saves a list never takes `changing` while it holds `pairing`, so there is no deadlock.
Only the move, the scrub of archived days and the keeper of the list take `pairing`. Each has a goroutine of its own, and holds no lock then that today's business needs.
A folder that hangs under that lock holds up moves, as it already did while its token was read.
