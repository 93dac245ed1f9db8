# known-console-users: the console read a users' file that anybody could write

## How it showed

By reading. Another user of the host could add a name, and then read all members' business.

## Cause

The file's mode was not checked.

## Fix

A file that its group or others can write is refused.

## Tests

`TestAUsersFileThatOthersCanWriteIsRefused`, which fails for the modes 660 and 606 without the check.

## Cost

None.

## The attempt to break it

A second reader tried a file with a safe mode that belongs to another user. A test showed that it was believed: see [edge-users-owner](edge-users-owner.md).
