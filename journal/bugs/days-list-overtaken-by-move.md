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
