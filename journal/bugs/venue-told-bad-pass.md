# venue-told-bad-pass: a venue that asked for positions was told to check its clock

**Found by.** The review of 0856bba, by reading.

**How it showed.** `positions`, `funding` and `statement` said `BAD_PASS`.

**Cause.** Ledgers know no venues.

**Fix.** The commands say that a venue has no accounts, and exit with 2.

**Cost.** None.

**Tests.** `TestScripts/suspendedvenue`.
