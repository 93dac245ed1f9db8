# ready-without-history: a rebuilt node was ready before it had its archived history

**This is now a limit of the design.** The fix below made a rebuild take hours for each year of age, and [was taken back](../126-recovery-and-old-days.md). `may-destroy`, `status` and an alert guard the archive instead.

## How it showed

The review of 0856bba found it by reading. An operator who waited for `/readyz` could go on to the next node while this one still lacked most of its history.

## Cause

Readiness did not count missing days.

## Fix

A node is not ready while it lacks archived days that it has yet to try for, or that a peer gives and its own folder will not take.
A first form of that also held back a node that had only started before its archive was mounted, and so failed the script of [unmounted-archive-refilled](unmounted-archive-refilled.md). A second form went by the data folder's list, and [was wrong after a midnight](away-archive-unreadies-at-midnight.md).
It signs meanwhile, and gives `NOT_READY` to a read of a day that it cannot reach, as before.

Days that no peer gives do not keep it unready. A peer that is down cannot be told from one that has lost its disk, so that would take a whole group out of service for a loss that nobody can mend. `status`, an alert and `may-destroy` tell of those.

## Tests

replica: `TestARebuiltNodeIsReadyWhileItFetchesClosedDays`, `TestANodeSaysThatItLacksDaysUntilItHasStoredThem`.
