# council-lost-during-a-draft: no disk of a council that was lost during a draft could be exported

## How it showed

The review of 0856bba killed all seven authorities between a large cycle's draft and its cut. `export --disk` failed on every disk, and `recover restore` failed on an online export from that moment, after both decrees.

## Cause

The recovery's wiring asked each shard for a closed cycle, and a draft is of the open one. The same wiring searched again where the nodes had given up the search, and so made another history. Nothing tried the restore before the irreversible steps.

## Fix

It reads `Shard.SoFar`, and the council is never run past its shards. A restore gives up the search where the audit record says that the nodes did. `recover sign` now tries the restore first, and for a dismissal the plan too.

## Cost

Each signature takes a whole restore, with room for it in the temporary folder. The ledgers are exported twice.

## Tests

`TestACouncilIsRecoveredFromEveryMomentOfADraftedCycle`, `TestACouncilThatOnceGaveUpTheSearchIsRecovered` and `TestNoDismissalIsRehearsedOnAHistoryThatLeadsNowhere`.
