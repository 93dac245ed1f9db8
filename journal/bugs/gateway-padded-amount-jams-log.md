# gateway-padded-amount-jams-log: padded amounts made pages of 100 MB

Found by the review of 0856bba. An amount had four million leading zeros.

- **Cause.** An instruction had no bound, and pages counted only rows and details.
- **Fix.** An instruction has at most 2 KiB. A page ends at 1 MiB of instructions too, for those that a folder has already.
- **Cost.** None.
- **Test.** `TestPaddedAmountsJamNoPage`.
