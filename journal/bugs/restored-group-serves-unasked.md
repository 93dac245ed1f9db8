# restored-group-serves-unasked: a group that had gone back confirmed a second history while its keepers were out of reach

- **Severity:** wrong answer
- **Who is affected:** Members of a network whose operators start a whole group from backups while the other groups are out of reach. That is beyond the fault budget.
- **What happens:** The group confirms a second history, until it hears from another group or from a member whose confirmation it has lost.
- **What to do:** Never start a whole group from backups. Follow [the recovery](../../docs/operators/RECOVERY.md).

## How it showed

The review of 0856bba found it by reading. All of a group's nodes start on backups, and no other group answers.

## Cause

Intake must go on without the ledgers, and nothing else told the group that it had gone back.

## Fix

From version 3, [counterfoils](../92-counterfoils.md). The first member that calls with one of the lost history stops the group, and gets no answer from it.
Until such a member or a keeper is heard, the group cannot be told from one that was merely restarted, and promise 9 has it serve. A member whom it confirms meanwhile gets `LOST_HISTORY` once the true disks are back.

## Tests

`TestAMembersCounterfoilStopsAGroupThatHasGoneBackOutOfReach`, and on real processes `TestAMemberStopsACouncilThatHasLostItsTrade`.
`TestAGroupThatHasGoneBackConfirmsNothingOutOfReach` is expected to fail. It wants a group to stop with no evidence at all. No design can pass that beside `TestAForkOutOfReachIsFoundAfterPruningAndErasesNothing`, which wants the same nodes to sign.
