# cancel-stuck-on-first-release: beside nodes of 49ec826, the cancellation of an unanswered trade was never sent

Found by the review of 761de822. The trade was saved, and settled.

- **Cause.** Those nodes do not tell a trade's terms, and a stopped instruction was not sent again to learn them.
- **Fix.** It is, once a trade is saved under its identity, since that can only fetch its answer.
- **Cost.** None.
- **Test.** `TestACancelledTradeIsSentAgainToLearnTermsThatAreNotTold`.
