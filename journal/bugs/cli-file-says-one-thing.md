# cli-file-says-one-thing: columns were dropped or overwritten, and repeats went unnoticed

**How it showed.** `Settlement Date`, `currency=USD` and `hold=true` vanished, and the trades settled at once, in euros. `sign --cancel` rewrote `cancel=false`.
Three rows with one id were each acknowledged. Our own list of outcomes wrote `-4711` as `'-4711`, which then named no trade.

**Cause.** The reader took the columns that it knew by their exact names, dropped the rest, and looked at each row alone.

**Fix.** See [the design](../62-members-files.md). `request-cancel` had the same fault as `sign --cancel`, and `--may-hold` overwrote `may_hold=false`.

**Tests.** `TestScripts/files`, and those of packages `tradefile` and `textfile`.
