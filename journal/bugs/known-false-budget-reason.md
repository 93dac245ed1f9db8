# known-false-budget-reason: a member could be given the false reason NETTING_BUDGET

## How it showed

By reading. It needs a bug in netting that leaves out an obligation which fits, and there has been one.

## Cause

Such an obligation was reported like one that the budget left out, although its parties had spent nothing. The cycle counted it, so `korvane check` excused it, and only the audit failed.

## Fix

A last stage puts back every obligation that fits, unless both its parties are spenders, and then whatever fits after it. The cycle says `fell_back`.
So a cycle's count of what the budget left out, which is all that `korvane check` excuses, no longer has any such obligation. The audit's check stays.

## Tests

netting: `TestAnObligationLeftOutForNoReasonIsPutBack` gives that stage a fit such as a bug would leave, of a small book and of a large one. The stage is new, so the test could not be run before it.

## Cost

One pass over what is left out. The work of putting back is not counted against the budget, and does not repeat the exchanges by age.

## The attempt to break it

By reading only. A second reader followed the new spenders of [known-3](known-3.md) through the last stage. A bug could still give the reason to an obligation between two members who are named for their exchanges alone. No other way was found.
