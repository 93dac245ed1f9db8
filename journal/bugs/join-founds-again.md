# join-founds-again: folders from before the first `join` could found the network again, and nobody was told

## How it showed

The review of 0856bba found it by reading. A quorum of such nodes on empty disks began a second history.

## Cause

That of [restored-group-serves-unasked](restored-group-serves-unasked.md): only a keeper's head stopped it.

## Fix

From version 3, every member who has had a confirmation shows its [counterfoil](../92-counterfoils.md), and is refused with `LOST_HISTORY`.
The group itself is still stopped only by a keeper. It shares no past with the lost history, so it looks just like a new network beside a member of its rehearsal, who must not be able to stop it.

## Tests

`TestALedgerConfirmsNoSecondHistoryToAnIssuersCommands`, on real processes.
