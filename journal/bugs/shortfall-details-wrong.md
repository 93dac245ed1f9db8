# shortfall-details-wrong: the amount lacked, or the blame, can be wrong

**Found by.** The review of 0856bba, by reading.

**How it showed.** Under the rule `member`, a shortfall that another's hold caused is called a root cause. A failing dated trade shows the amount of its last change.

**Cause.** That rule blames whoever is short in the book without the held trades. Dated trades are recorded only when they change.

**Still open.** Not tried. Both are replicated rules.

**Tests.** `TestAHoldMakesAKnockOnUnderTheMemberRuleToo` is expected to fail. None shows the amount.
