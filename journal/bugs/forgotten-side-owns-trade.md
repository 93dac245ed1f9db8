# forgotten-side-owns-trade: a withdrawn side took over its replacement's trade once its date was forgotten

Found by the tenth hunt. `Find`, `ListOutcomes` and old confirmations then named the cancelled reference. A repeated release by trade id missed a later hold of the replacement, and the trade settled.

- **Cause.** For a side that the network had forgotten, the gateway took any that had been saved and whose terms fitted, oldest first.
- **Fix.** Such a side owns nothing if the network tells another reference, if the folder knows that it has ended, or if another claimant is known to be saved. Of the rest only the last can have matched.
- **Cost.** Three lookups in the folder for a side that is stored as unmatched.
- **Test.** `TestASideThatNeverMatchedOwnsNoTradeOnceItIsForgotten`.
