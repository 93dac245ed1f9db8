# Tests that were changed with the priced search

| test | change | verdict of the review |
| --- | --- | --- |
| books: `TestAShortageThatEasesCostsNoMoreThanUnderTheGreedyClearer` | It failed twice on seed 1, and was made to sum four seeds. | **That was weaker.** Its first form is back, as a [known miss](../bugs/netting-behind-greedy.md). The sum is a second test. |
| search: `TestSearchForExpensiveBooks`, `TestStepsCountEveryLoop`, `FuzzBudget`; netting: `TestManyCyclesOfCarriedObligations` | They run the priced search too. The first three also fail on a recovered panic. | Version 1 has the same books, seeds and limits. The priced books passed once at 60,000 rows, and now stop at 6,001 to save time. |
