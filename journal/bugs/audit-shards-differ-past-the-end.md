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

If no audit log has an amendment, and the council's ends before its cut, there is nothing to compare that cut with. Nothing that such a cut closed is counted as settled, and an export whose council reaches the cut fails.

## The attempt to break it

A second reader found no honest history that now fails.

- **The divided audit** (by test). `TestAnHonestHistoryPassesWhereverItsAuditLogsEnd` leaves it out, so its eight seeds were run once with it. Both audits gave the same passing report at every end. The test of the fix runs both already.
- **Honest shards** (by reading). Two that each agree with the whole council's audit log agree with each other, so the new check asks no more of them than the old one. It runs only when nothing else was found, and so when every shard has a report.
- **The documents** (by reading). A1 holds "as far as it goes", and AUDIT.md says that an export need not be recent. But its third check said that each cut is held against the council's, with no mention of the council's end. It now says what is compared.
- **Not compared** (by reading, and not tried). A ledger's audit log may have an amendment past the council's end, and the shards are not held against that. The five authorities whom this attack needs could keep the amendment from the ledgers too.
  It has since been tried, and fixed: see [audit-amendments-differ-past-the-end](audit-amendments-differ-past-the-end.md).

The package passed with `-race -short`.
