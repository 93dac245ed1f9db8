# repeat-after-the-end: a repeated release was called "not changed", though its first try had let the trade settle

**Found by.** The review of 0856bba, by reading.

**How it showed.** After exit code 5, the repeat of `release-hold` found the trade settled.

**Cause.** Nothing is sent for a trade that has ended, and its status has no conditions any more.

**Fix.** A repeat says that an earlier try may have made the change. It still exits with 3.

**Cost.** None.

**Tests.** `TestScripts/own_terms`.
