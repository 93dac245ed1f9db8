# shortfall-details-wrong: the amount lacked, or the blame, could be wrong

The review of 0856bba found it.

## How it showed

Under the rule `member`, a shortfall that another's hold caused was called a root cause. A failing dated trade shows the amount of its last change.

## Cause

That rule blamed whoever was short in the book without the held trades. Dated trades are recorded only when they change.

## Fix

From version 3 the member rule counts held trades among those that failed the member, as the other rule does.

The amount is left as it is, since it is no wrong answer. A status gives it with the cycle that it is of, and the command and the gateway both say so.
`funding` has the present amount, and a rejection has that of its own cycle. To record it in every cycle would write each failing dated trade 288 times a day, against promise D5.

## Tests

`TestAHoldMakesAKnockOnUnderTheMemberRuleToo`.
