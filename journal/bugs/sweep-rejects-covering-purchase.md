# sweep-rejects-covering-purchase: a funded purchase without a turn was rejected if its buyer had sold the bond on

The tenth hunt found it on real processes, with no fault.

**How it showed.** A book takes turns. A purchase on its last day is funded by both parties, and has no turn in the last cycle. It was rejected as `LAST_DAY_OVER`, and the onward sale as `SHORTFALL`, against D2.

**Cause.** The sweep before netting left the buyer's cash for its other purchases, though those failed for their seller. The sweep after netting credits no account that an exclusion blames.

**Fix.** If only what is left for the book stops a trade, the attempt nets once on trial, without the search. A trade that credits an account which that finds wanting may have the funds that it leaves. The real fit then counts on that trade.

| option | verdict |
| --- | --- |
| Let such a trade go ahead of the book | No. An excess would take the funds of older and urgent trades. |
| Credit the blamed account afterwards, and put back what then fits | No. Every other exclusion's reason and amount would need working out again. |
| Search twice | No. A history records one choice for each attempt, and the audit searches for none. |

**Cost.** Such an attempt, in a day's last cycle, nets once more and cannot begin from a draft. Those steps are not in the cycle's budget. An audit makes the same trial.
A trade still competes with the book's for funds that the trial uses.

**Tests.** `TestASweepSettlesAPurchaseThatCoversAShortfall`, with drafts and an audit, and `TestASweepTakesNoFundsThatTheBookCanUse`.
