# known-no-op-league: a league could spend an authority's budget of no-op rows until its intake closed

## How it showed

It was read, and [a review](../runs/review-intake.md) had left it open. A new row can lose its effect while it is under way, when its time passes or its mandate is revoked. Each member that had spent little could lose half of what was left in that way, so 15 races left one row, and no place for anybody's new row until the next cut.

## Cause

The end of the budget was common to all light callers. Retries from the members' portions were also let in against a figure that did not count those under way, so many members at once could overdraw it.

## Fix

The last 16,384 rows are divided equally, for new rows that find no other place (`lastPlaces`). A place comes back when its row is saved, and lost ones when the budget has. Retries from portions count against the budget from the moment that they are let in.

## Tests

`TestALeagueCannotCloseIntakeBySpendingTheBudgetOfNoOpRows` lets 599 members do their worst. With the old rule of places it printed `the league has left 1 rows of the budget, and Ada may have 0 new rows under way`, and it also fails if retries under way are not counted.

## Cost

While the budget is that low, a light caller has up to 8,192 fewer places than before.

## The attempt to break it

A second reader tried, by reading, to spend the last places twice, by having the lost ones cleared while the budget is just above their sum, and to lose an honest caller's places by ordering copies of its rows first. They are cleared only while the budget can bear them all, and a row that is overtaken counts as saved. Nothing was found.
