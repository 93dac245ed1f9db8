# sweep-leaves-funds-idle: a trade without a turn is rejected, though its funds are left over

- **Severity:** wrong answer
- **Who is affected:** Members with a trade on its last day, when more trades are due than one cycle can try.
- **What happens:** A trade that is not tried in the day's last cycle can be rejected though its funds are left over, if it would credit an account that is short.
- **What to do:** Book the trade again.

## Record

**This bug is open.** Random stories of a day's last cycle found it, in a check of [the sweep's last fix](sweep-cures-one-lack-only.md). It is what [the trial fit](sweep-rejects-covering-purchase.md) left. No earlier release swept at all.

**How it shows.** A book takes turns. A purchase has none in the last cycle of its last day, and would give its buyer a bond that she is short of. It is rejected as `LAST_DAY_OVER`, and the cycle leaves her cash and the seller's bond untouched.

In 200 stories of five members and scarce funds, 3,613 trades were rejected on their last day. Of those, 237 would have fitted in what the cycle left, and 41 also in what the accounts held before it.
Two thirds of the stories netted their books as large ones, and half of those from drafts. Every balance agreed with the statuses, and every history passed its audit.

**Cause.** After netting, a sweep may credit no account that an exclusion blames, or that exclusion would be false. Before it, a sweep has only what the trial fit leaves, and counts on none of the book's credits. But the trial has no search, and may spend what the real fit does not.

**Fix.** None was built.

| option | verdict |
| --- | --- |
| Search in the trial too | A history records one choice for each attempt, and an audit repeats the trial. It would have to search. |
| Credit the blamed account afterwards, and put back what then fits | Each exchange that promise 11 owes would have to be looked for again, after the choice is recorded. |
| Count on the credits of the trial | The real fit may leave those out, and the swept trade would then overdraw an account. |

**Test.** `TestASweepUsesFundsThatOnlyTheTrialFitSpends` is expected to fail.
