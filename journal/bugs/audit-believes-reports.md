# audit-believes-reports: a divided audit believed anybody's shard report

Fixed. Found by reading, in the review of 0856bba.

## Cause

The last step believes a report's word that a shard's signatures were good, and the file had only a hash. Whoever could supply one could pass a bad shard, unless the auditor compared hashes by hand.

## Fix

Each report is signed with a key of the auditor's, and the last step takes no other. `--reports` needs `--key`. A default file in the working folder was rejected, since an export could bring its own.

## Cost

A script that divides an audit needs the flag, and reports of 0856bba must be made again from their exports. An undivided audit is as before.

## Test

`TestOnlyTheAuditorsOwnReportsAreBelieved` fails without the check of the signature.
