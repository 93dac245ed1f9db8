# sweep-cures-one-lack-only: of two funded purchases that a third trade needed, one was rejected

The tenth hunt found it on real processes, with no fault, in trying to break [the trial fit](sweep-rejects-covering-purchase.md).

**How it showed.** A trade lacked both its bond and its cash. Two funded purchases without a turn would each give it one. One of them ended as `LAST_DAY_OVER`, against D2.

**Cause.** An exclusion blames one account, so the sweep let only one purchase have what the trial had left. The real fit then blamed the other account, which no later sweep may credit.

**Fix.** Both accounts that an exclusion of the trial debits count as wanting. It costs a pass over those exclusions, and a map of their accounts.
In a 64th of the fullest book, that took 4 to 6 ms for 42,284 exclusions, on busy cores. The trial fit took 8 to 9 s there, which was about half of each attempt, and the attempts needed 62 MB of the 103 allowed. [One case is left](sweep-leaves-funds-idle.md).

**Test.** `TestASweepCuresBothLacksOfOneTrade` failed first, and the finder's case now settles.
