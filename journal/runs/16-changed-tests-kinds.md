# Tests that changed with the new kinds of trade

- `checkFairToOthers`, in `internal/core/netting`, gives an obligation with no quantity no claim in the seller's securities account, which it does not debit. No earlier book has such an obligation, so every earlier check is the same.
- `test/independent` reads and writes the new terms, and has new actors. No rule was weakened.
- The judge of `korvane check` took every row with an amount of zero for malformed, and left it out of its sums, so seed 2 failed when a payment settled. Under `OtherRules`, which only the independent check and the small simulation set, it now adds such a row up like any other.
- Two planted bugs, in `lab/sim` and `tools/audit`, are planted in the new wording of their lines.
- `TestBrokenCallsPanic` wanted a panic for no quantity, which is now a payment alone. It wants one for no amounts at all, and for a negative quantity.

A second reader found them as strict for sales. The independent check still refuses a sale with an amount of zero, and `OPEN_REJECTED` for anything but a close.
The audit's hostile and mixed histories draw the same numbers as before unless the new kinds are asked for. Their oracle excuses only closes and days without settlement.
