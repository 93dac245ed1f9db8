# Refits after a sweep, and the share that members saw

## What a sweep cures is fitted again

**Problem.** A sweep after netting could credit no account that an exclusion blamed, or the exclusion would have been false. A trial fit before netting made up for some of that, but [funded trades were still rejected](bugs/sweep-leaves-funds-idle.md).
The trial also took about half of such an attempt, and the audit had to repeat it, which pinned netting's code.

| option | verdict |
| --- | --- |
| Credit any account, and put back each exclusion that then fits by itself | It misses a sale and its onward sale that fit only together, which the trial settled. It would need its own rules of precedence, its own bound on work and its own audit. |
| Net the whole book again with the sweep's credits | A swept trade may have spent a credit that the second fit leaves out. |
| Net the excluded obligations again, as a book of their own | **Chosen.** Netting gives true shortfalls and the order of precedence, and the audit checks each refit with the code that checks any choice. The trial goes, so the attempt keeps its drafts. |

The refit reopens the cycle's tally with all else struck, so it takes a list of positions and no second tally. Three refits bound the work. The worst attempt nets four times where it netted twice, and one whose sweep cures nothing nets once.

In random last cycles of five members, 204 trades in 100 stories ended with their funds left over. With refits none did in 300. A chain that passes between swept and excluded trades more than three times is still cut short.

Under the member rule a refit could leave a member out in part, so that rule keeps the trial. The history records it, and the audit no longer makes it.

**Cost.** After a refit the operators' bound on the value is all that was due, since no search has seen the whole book with the sweep's credits.

## Members are told no share

**Problem.** Every member was told what share of its value a cycle settled. In a quiet cycle, that [told a member what another's trade was worth](bugs/settled-share-tells-amounts.md).

| option | verdict |
| --- | --- |
| Round the share, or withhold it in small cycles | A member chooses its own amounts, and can pad a cycle with its own trades. Each cycle that tries the other trade then halves its doubt. |
| Give each member the share of its own trades | It needs a pass over every obligation and a record for every member in each cycle, for a figure that the member can add up from its feed. |
| Tell only operators | **Chosen.** They already have the amounts. |

**Cost.** The field cannot say "unknown" to the last release's `korvane cycle`, which prints "0.00% settled". The changelog says so. Nodes go on giving the share until the switch, since the SDK needs three that agree.
