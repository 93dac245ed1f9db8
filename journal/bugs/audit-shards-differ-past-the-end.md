# audit-shards-differ-past-the-end: past the council's end, shards with different amendments at one cut passed

## How it showed

Five authorities' node keys ended the council's audit log before a motion that replaced a member's key. One shard had the motion. The other lacked it, and had a later trade that the old key had signed.
The audit passed, and counted the trade as open. AUDIT.md says that at each cut every shard must have had the same amendments as the council, and the export itself showed that one had not.

## Cause

The fix of [audit-untold-in-a-halt](audit-untold-in-a-halt.md) compared a shard's cut only with the council's, and so only as far as the council's audit log went.

## Fix

Each shard's cuts are also compared with those of the shard that goes furthest.

## Tests

audit: `TestShardsThatWereToldDifferentThingsAreFoundPastTheCouncilsEnd` printed `PASSED: the history is sound`. `TestAnHonestHistoryPassesWhereverItsAuditLogsEnd` has honest shards that end at different cuts.

## Cost

None. The shards' reports had the hashes already.

## What it cannot find

If every shard that has a cut lacks the same amendment, and the council's audit log ends before that cut, there is no cut to compare it with. Nothing that such a cut closed is counted as settled, and an export whose council reaches the cut fails.
