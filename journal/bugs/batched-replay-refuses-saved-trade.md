# batched-replay-refuses-saved-trade: a replay in one call refused the reference that had settled

Found by the eleventh hunt.

- **Cause.** The firm had signed a trade, and then sent it countersigned. In one call the first is not yet `signed`, so the folder took the second for a repeated trade.
- **Fix.** A whole trade whose claim the network has noted is admitted. If that cannot be read, one that repeats a trade of its own call is `unknown`.
- **Cost.** One more read in a call that has a second whole trade with one id. It was not timed.
- **Test.** `TestReplays/AReplayMayBeOneCall`. It has no outage.
