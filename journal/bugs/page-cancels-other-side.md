# page-cancels-other-side: a cancellation withdrew another side with the same reference

Found by the review of 761de822. The side that was meant had no trade id, and the gateway's own had one.

- **Cause.** A target without a trade id always took that of the gateway's instruction.
- **Fix.** A side that has arrived under the very name goes first, and the answer says which it was. An unsent instruction with that reference is still stopped too.
- **Cost.** One more row in a read.
- **Test.** `TestANameWithoutATradeIDMeansASideThatHasNoneFirst`.
