# totals-pass-a-cut-file: `--expect-cash` let a cut quantity through

**Found by.** The review of 0856bba.

**How it showed.** A file's last `2000` was cut to `20`. With true totals it was signed, and without them it was refused.

**Cause.** The total of cash turned off the check of the file's end, whichever column was last.

**Fix.** With either total, a last line without an end is refused, unless that total, a signature that holds, or the cell's form shows the last cell to be whole.

**Cost.** A program that gives totals must end its last line.

**Tests.** `TestADamagedFileIsNeverReadAsOtherTrades`.
