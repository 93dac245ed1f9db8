# audit-report-of-a-damaged-copy: a sound history failed for the report of a copy that had since been replaced

## How it showed

A shard was audited while its file was cut short. The whole file was then put beside the council's, and the last step printed `FAILED: shard-0.tape, audit record 4: the file is cut short` of it, which says that the history is not sound.

## Cause

Such a report has no signed head, so it was not compared with the file that was there. AUDIT.md says that a report of another export is refused.

## Fix

If the shard's audit log is there and whole, the audit ends with no verdict, and asks for that shard to be audited again.

## Tests

audit: `TestAReportOfADamagedCopyDoesNotFailAnAuditLogThatIsWhole` printed that finding.

## Cost

None.

## The attempt to break it

By reading, a report without a signed head ends in a finding or in no verdict, whether the audit log beside it is missing, damaged, whole or signed by retired keys. It never lets a history pass. Nothing was found.
