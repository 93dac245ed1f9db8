# withheld-trade-outlasts-its-date: a withheld trade "will be sent when it is released", and was then `forgotten`

Seen by the tenth hunt, with shifted clocks. It was not run again.

- **Cause.** The network takes a new trade only for `trade_days` after its trade date, and later forgets that date. A trade that is withheld has never been acknowledged. `forgotten` is the true answer, since no folder can tell that it has not sent the trade before a restore.
- **Fix.** The advice and the manual promised too much, and now name that limit. A side on hold, or a hold of the saved trade, has no such limit.
- **Cost.** None.
- **Test.** None, since only words have changed.
