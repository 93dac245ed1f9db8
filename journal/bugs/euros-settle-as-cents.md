# euros-settle-as-cents: a file in euros is partly sent as cents

## How it showed

The review of 68e3ceba found it. Rows with a decimal point are refused, but the rest are sent, and `9900` settles as 99.00.

## Cause

`parseAmount` faults only its own row, and the commands send the rest.

## Fix

One cell that has more than digits puts the file's amounts in doubt: a fraction, a thousands mark, a currency sign, a suffix, or the digits that an unquoted comma splits off.
That holds for cash, quantity and tolerance, in CSV and JSON. `submit` and `match` then sign no row. A file whose rows are all signed keeps its good rows, since signatures vouch for them.

A file whose amounts are all whole euros shows that only by its prices. It is refused if more rows of at least 1,000.00 are from 0.5% to 2% of face than there are rows above 20%. Defaulted bonds do trade there,
so `--low-prices` overrules that. `sign` makes no such check, since the counterparty reads the file too. A file of small trades, or of deep discounts, can still pass in euros.

At first `--expect-cash` overruled it, and so did any one row above 2%. But a total is added up from the same column, so the careful job that always gave one had no check. And one bond at 210 cleared a whole file.

## Test

`TestOneFormattedAmountPutsTheWholeFileInDoubt`, `TestAFileThatIsNearParOnlyInMajorUnitsIsInDoubt`, and `TestScripts/venue_files`.
