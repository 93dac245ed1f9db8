# unrecorded-side-outlives-cancel: a side that was cancelled while `unknown` was sent by its repeat

Found by the review of 761de822. In an outage the gateway could not count it against the daily sums, and so had not recorded it.

- **Cause.** A new instruction did not look for the words that were waiting for its reference.
- **Fix.** It does, before anything is sent.
- **Cost.** One lookup for each new instruction.
- **Test.** `TestAChangeMayComeBeforeItsTarget`.
