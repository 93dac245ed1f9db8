# edge-users-owner: the console believed a users' file that belonged to somebody else

## How it showed

In the attempt to break [known-console-users](known-console-users.md). Whoever can write in the folder can put a file of their own there, with the mode 644, and then read all members' business.

## Cause

Only the mode was checked, and of the path and not of the file that was then read.

## Fix

The file that has been opened must belong to the console's user or to root.

## Tests

`TestAUsersFileOfAnotherUserIsRefused` printed `root's console lets in whom another user has named`.

## Cost

An administrator other than root must give the file to the console's user.

## The attempt to break it

By reading, a second reader tried a link to another's file, and a file that is swapped after the check. The owner and the mode are those of the file that is read, so neither works. `console user` reads through the same check before it writes. Nothing was found.
