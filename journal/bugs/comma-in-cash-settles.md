# comma-in-cash-settles: cash typed as `990,000` settled as 990

**Found by.** The review of 0856bba.

**How it showed.** A row had an unquoted thousands comma, and its last column was empty. The seller got 9.90 for 9,900.00.

**Cause.** A row could be wider than the header if its extra cells were empty, and `000` was read as no date.

**Fix.** Extra cells are passed over only if the last column must have a value, since a shift then shows by itself. A date in digits has eight, or is `0`.

**Cost.** A file whose rows end with a separator that its header lacks is refused, if its last column is optional.

**Tests.** `TestADamagedFileIsNeverReadAsOtherTrades` and `TestAThousandsSeparatorInEveryRowIsRefused`.
