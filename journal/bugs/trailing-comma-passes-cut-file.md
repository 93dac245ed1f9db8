# trailing-comma-passes-cut-file: a cut went unchecked if lines ended with a separator

**Found by.** The seventh hunt.

**How it showed.** Cash of 995000 was cut to 995, and settled.

**Cause.** The check went by the header's last column, which had no name.

**Fix.** It goes by the cell in which the file stops.

**Cost.** None.

**Tests.** `TestADamagedFileIsNeverReadAsOtherTrades`.
