# json-euros-read-as-cents: a JSON cash of `9950.00` was signed as 99.50

**Found by.** The seventh hunt.

**How it showed.** It settled so.

**Cause.** The API's decoder takes a number whose fraction is zero for an integer.

**Fix.** A point in the cash, the quantity or the tolerance is refused, as in CSV.

**Cost.** A program that writes `100.0` must write `100`.

**Tests.** `TestWhatCannotBeHonouredIsRefusedByName`.
