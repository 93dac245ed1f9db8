# second-header-reverses-trades: rows under a second header were read by the first

**Found by.** The seventh hunt.

**How it showed.** Two files were joined, and the second had the seller before the buyer. Its trades settled in reverse.

**Cause.** The second header counted as one bad row.

**Fix.** A file with a second header is refused whole.

**Cost.** So are two joined files with equal headers.

**Tests.** `TestWhatCannotBeHonouredIsRefusedByName`.
