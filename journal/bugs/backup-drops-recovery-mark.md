# backup-drops-recovery-mark: a sound disk was refused after a backup that drops empty folders

## How it showed

The review of 0856bba suspected it, and a test showed it. It needs a group that has been recovered.

## Cause

Only the empty folder `recovery-N` said that the history went on from that recovery.

## Fix

The folder has a file, which a start adds to older ones.

## Tests

`TestTheMarkOfARecoveryOutlastsABackupThatDropsEmptyFolders`.
