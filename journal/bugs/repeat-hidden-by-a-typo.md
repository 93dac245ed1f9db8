# repeat-hidden-by-a-typo: a mistake in one row hid that its identity came twice

**Found by.** The review of 0856bba.

**How it showed.** One of two fills with one id had its cash as `99.00`. Each was acknowledged in turn, and one settled.

**Cause.** Rows with a fault were left out of the search for repeats.

**Fix.** The name of such a row is read as far as it can be: once for each place at which cells may have moved, with any date if its own is unreadable, and from JSON that is not well formed. Two rows that are both unreadable are not compared, and neither is sent.

**Cost.** None.

**Tests.** `TestAMistakeHidesNoRepeat`.
