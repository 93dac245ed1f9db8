# backup-acts-after-a-recovery: a gateway's backup is not locked if the council has lost its later seals too

## How it showed

In [the twelfth hunt](../runs/twelfth-hunt-gateway-and-payments.md), a firm copied its folder while a side awaited approval, and then declined the side. The council was recovered from an export from before the copy, and the firm put the copy back.
The gateway sealed it, and the side could be approved and was saved, in 2 runs of 2.

## Cause

Only the folder and the council knew of the later change, and both had lost it. The copy looks like a folder that is ahead after a recovery.

## Why it stays

To lock every folder that is ahead would stop all gateways after each recovery. If the latest folder has run since the recovery, it has sealed again, and the copy is locked.

`TestABackupIsLockedThoughARecoveryHasLostTheLaterSeals` is expected to fail.
