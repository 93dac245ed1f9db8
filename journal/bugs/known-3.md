# known-3: two strangers with six cents turned off the priority of everybody's carried purchases

## How it showed

Two members signed 6,000 small trades with each other. A third member's carried purchase for 30 was then rejected as `SHORTFALL` while her newer one for 100 settled. The cycle did not say that its budget bound.

## Cause

The exchanges by age had one lot of steps for the whole book, and cash accounts got a turn only once all deliveries were quiet. Nothing reported that the steps had run out. A large book's exchanges had one lot too.

## Fix

The shared steps are used first, as before. If they run out, every account gets a turn in each further round, for as long as it has steps of its own: 64 for each debit in up to 32 rounds, and in a large book 32 for each debit.
So an account gets as many turns beside a hostile book as it would alone. Generated markets of 3,000 and 40,000 obligations, of which two thirds were carried, needed at most 7 rounds with no shared steps at all.

A last look at every account then finds any exchange that is still owed. That account's member is named as a spender, and the cycle says that its budget bound.

In a small book the further rounds also stop at 256 steps for each obligation, which keeps the budget true. The accounts' own shares come to half of that.
A book that spent the other half on putting back could still cut the rounds short for others. We know of none, and the cycle would say so.

## Tests

- council: `TestTwoStrangersCannotTakeAwayACarriedObligationsPlace` is the first case. It printed `Her carried purchase for 30 is rejected for SHORTFALL, and her newer one for 100 has settled: true`, and now passes.
- search: `TestStrangersCannotSpendAnotherAccountsExchanges` and `TestAnExchangeIsMissedOnlyIfASpenderIsNamed`.
- netting: `TestHostileBooksSpendOnlyTheirOwnShare` now also tries every exchange that is not a spender's, and has this book too.
- `TestTwoMembersWithEightCentsSpendOnlyTheirOwnShare` now lets one of the two be named alone, for its exchanges. It still fails if anybody else is named, or if an obligation that fits is left out without both.

## Cost

Nothing for a book that finishes on the shared steps. One that does not may take up to three times as long over its exchanges. The budget rises from 2^22 + (512 + 16 log2 n) n to 5 × 2^20 + (896 + 20 log2 n) n:
256 for the further rounds, and the rest for the round that passes that limit and for the last look. No format changed.

## The attempt to break it

A second reader drew random books, each an honest market beside 3,000 to 20,000 rows of two to four strangers, with varying parts of both carried. Of those, 5,238 were fitted as small books and 404 as large ones in all three ways.
Each was also fitted without the search, and with urgent marks. The budget bound in 261 of the small ones, and in a quarter of the fits of large ones.
Without marks no honest member was named, and none missed an exchange where that was tried. No fit passed its budget, or had to be mended.

A second reader turned the further rounds and the last look off, and saw the three new tests fail. With no shared steps at all, 24 generated markets needed at most 7 rounds and named nobody.
`FuzzBudget` ran 8,118 books, and found nothing. By reading, the reader looked for a way to spend another account's steps, and found only the one that is admitted above, for which no book is known.
