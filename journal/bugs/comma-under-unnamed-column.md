# comma-under-unnamed-column: `990,000` still settled as 990 after a spreadsheet had saved it

**Found by.** The attempt to break the members' fixes.

**How it showed.** The header had gained a separator, and `000` had become `0`.

**Cause.** Only the row's width was checked.

**Fix.** An unsigned amount of up to three digits is refused if `000` follows it, or `0` under a header that ends with a separator. Other thousands in a row of the right width still pass if the next column can hold them.

**Cost.** Such a cell must be left empty.

**Tests.** `TestAThousandsSeparatorIsRefusedInARowOfTheRightWidth`.
