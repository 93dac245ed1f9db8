# backup-acts-after-a-recovery: a gateway's backup is not locked if the council has lost its later seals too

## How it showed

In [the twelfth hunt](../runs/twelfth-hunt-gateway-and-payments.md), a firm copied its folder while a side awaited approval, and then declined the side. The council was recovered from an export from before the copy, and the firm put the copy back.
The gateway sealed it, and the side could be approved and was saved, in 2 runs of 2.

## Cause

Only the folder and the council knew of the later change, and both had lost it. The copy looks like a folder that is ahead after a recovery.

## The fix

A folder notes the last recovery of the council after which it has gone on. After a later one it is locked, and seals nothing, until two persons run `korvane gateway unlock`. With `--latest` they vouch that no copy knows more, and nothing is closed.
A gateway goes on by itself if it has run through the recovery, and has seen no other copy act since it started. Its folder cannot be a backup. [Entry 148](../148-gateways-after-a-recovery.md) has the options.

`TestABackupIsLockedThoughARecoveryHasLostTheLaterSeals` is the story above.

## What stays

- A running gateway is cut off from the council, a copy that it has never seen takes over, and the recovery loses every seal of that copy. The first gateway then takes itself for the only one. It cannot tell its own absence from the council's, so the only cure is to lock every gateway after each recovery. `TestAGatewayThatWasCutOffIsLockedThoughItNeverSawTheOtherHost` is expected to fail.
- No cut is needed if the council is lost within the 2 s in which a gateway would notice another host's first call. In a drill on real processes, the standby declined a side just before the loss, and the first host went on unaided in 2 runs of 3. It could approve the side, and the standby was locked with no `--latest`.
- A backup from before its folder's first seal passes for a new folder, if the recovery has lost all that folder's seals.
