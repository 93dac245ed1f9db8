# ditto-marks-swallow-a-row: two ditto marks made one row of two

Found by following a lead of the seventh hunt. In a column that is not read, nothing showed it. The first row got the later cells of the second.

- **Cause.** To CSV, the first mark opens a quotation and the second closes it.
- **Fix.** A cell with a line's end and a row's worth of separators is refused, with its line.
- **Cost.** A note of that form is refused too.
- **Test.** `TestDittoMarksHideNoRow`.
