# priced-books-kept-small: the budget's tests stopped at 6,001 rows

Restored. Found by reading, in the review of 0856bba.

7ae1d511 cut the priced books of `TestSearchForExpensiveBooks`, `TestStepsCountEveryLoop` and `FuzzBudget` to save time. That is undone. In one run each on two busy cores, the three took 94 s against 89.
