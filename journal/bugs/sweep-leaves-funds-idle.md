# sweep-leaves-funds-idle: a trade without a turn is rejected, though its funds are left over

**How it showed.** A book takes turns. A purchase has none in the last cycle of its last day, and would give its buyer a bond that she is short of. It is rejected as `LAST_DAY_OVER`, and the cycle leaves her cash and the seller's bond untouched.

In 200 stories of five members and scarce funds, 3,613 trades were rejected on their last day. Of those, 237 would have fitted in what the cycle left, and 41 also in what the accounts held before it.
Two thirds of the stories netted their books as large ones, and half of those from drafts. Every balance agreed with the statuses, and every history passed its audit.

**Cause.** After netting, a sweep may credit no account that an exclusion blames, or that exclusion would be false. Before it, a sweep has only what the trial fit leaves, and counts on none of the book's credits. But the trial has no search, and may spend what the real fit does not.

**Fix.** From version 4 the sweep after netting may credit any account, and what was excluded is then fitted again. [Entry 106a](../106a-refits-and-shares.md) has the options.

**Tests.** `TestASweepUsesFundsThatOnlyTheTrialFitSpends` and `TestNoTradeEndsWithoutATurnWhileItsFundsAreLeftOver` failed first. The second found 204 such trades in 100 stories before the fix, and none in 300 after it.
