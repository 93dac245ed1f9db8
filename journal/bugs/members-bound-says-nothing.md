# members-bound-says-nothing: members no longer learn how near netting came to the best choice

This is a limit of the design, and promise 11 now gives the bound to operators alone. It is the cost of the fix of [padded-cycle-leaks-balance](padded-cycle-leaks-balance.md), and a reading of the promises against those of 0856bba found it unlisted.

**How it shows.** A buyer can pay for one of two equal trades. Operators read that the cycle's bound is half of what was due, so that the market was dry. Members read that it is all of it.
That is still a bound which no choice exceeds, but 0856bba gave them the tight one.

**Cause.** The tight bound is a function of the short members' funds, which promise 15 keeps from all others.

**Fix.** None is possible. A bound that is ever below all that was due depends on some balance, and a league that knows the other balances can work that one out. [Entry 96](../96-room-behind-a-backlog.md#the-published-bound) weighs thresholds, rounding and noise.

**Tests.** `TestOnlyOperatorsSeeADryMarketInTheBound` pins it. `TestACyclesSharesDoNotTellWhatAMemberHolds` guards the other side.
