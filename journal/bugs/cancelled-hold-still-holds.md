# cancelled-hold-still-holds: a hold was called cancelled, and its trade was rejected as held

Found by the review of 761de822. An unanswered side had been signed again with the hold.

- **Cause.** A provisional hold was taken for unsigned.
- **Fix.** A side that carries a hold notes a try for it. Its cancellation is then refused, and only a release ends it.
- **Cost.** None.
- **Test.** `TestAHoldThatASideHasCarriedCannotBeCancelled`.
