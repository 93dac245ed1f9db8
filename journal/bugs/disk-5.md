# disk-5: after a power cut, a statement was a folder of empty files

## How it showed

The command said `wrote 6 files`. After a power cut on ext4 the folder was there, and each file had 0 bytes.

## Cause

Nothing was synced before or after the folder was renamed.

## Fix

`disk.WriteFolder` syncs every file and folder, 128 at a time, renames the folder, and syncs its parent. `unmatched --out` had the same fault, and also left half a folder if it failed. It now uses the same function.

## Tests

`TestAFolderIsSyncedBeforeItHasItsNameAndItsNameAfterwards` needs no mount. The first case is `TestAStatementIsWholeOrAbsentAfterABlackOut`, with `-mains 1s`, which now passes.

## Cost

A sync for each file of a statement.

## The attempt to break it

By reading, a second reader checked the order of the syncs and the renaming, and that `statement` and `unmatched --out` report only afterwards. The test that mounts was not run again. Nothing was found.
