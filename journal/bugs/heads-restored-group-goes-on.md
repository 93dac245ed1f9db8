# heads-restored-group-goes-on: a group that was restored from backups undid what it had confirmed

## How it showed

In a review of 49ec826, one operator restored all four replicas of its ledger, and a confirmed transfer was reversed. A restored council lost an acknowledged trade.
With all 15 restored, cycle 4 had two commits, both exports passed the audit, and exporting again replaced the true one. `status`, `evidence` and `audit` exited with 0 each time.

## Cause

A starting node asked only its own group how far the log had come. `export` replaced a folder without looking at it.

## Fix

[60 Signed heads](../60-signed-heads.md). Looking for the same kind found that `renew` called a true proof false when the network had lost its cycle. It now says which it is.

## Tests

`TestALedgerThatIsRestoredFromBackupsStops`, `TestACouncilThatIsRestoredFromBackupsStopsWithItsWorkers` and `TestOutsidersCanTellThatAllFifteenWentBack` on real processes, and the package `heads` on a fake clock.
`TestEntryOrderedBeforeItsTurnIsOrderedAgain` starts a node's parts by hand, and now starts the guard too.
