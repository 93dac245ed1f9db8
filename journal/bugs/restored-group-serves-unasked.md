# restored-group-serves-unasked: a group that had gone back confirmed a second history while its keepers were out of reach

## How it showed

The review of 0856bba found it by reading. All of a group's nodes start on backups, and no other group answers.

## Cause

Intake must go on without the ledgers, and nothing else told the group that it had gone back.

## Fix

From version 3, [counterfoils](../92-counterfoils.md). The first member that calls with one of the lost history stops the group, and gets no answer from it.
A member whom it confirms meanwhile gets `LOST_HISTORY` once the true disks are back.

A council that has just started now [confirms nothing until a ledger has answered it](../100a-a-newly-started-council.md). Two cases remain, as limits of the design.
A ledger cannot wait for the council, since it could then never dismiss a lost one. And the ledger that answers a council may have been away since the backup, while the other kept the later heads.

## Tests

`TestACouncilThatHasGoneBackConfirmsNothingOutOfReach`, which was expected to fail, and on real processes `TestANewlyStartedCouncilAcknowledgesNothingUntilItHearsALedger`.
`TestALedgerThatHasGoneBackConfirmsNothingOutOfReach` is expected to fail.
For counterfoils, `TestAMembersCounterfoilStopsAGroupThatHasGoneBackOutOfReach` and `TestAMemberStopsACouncilThatHasLostItsTrade`.
