# restarted-gateway-cancels-paid-transfer: a restarted gateway called a paid transfer cancelled

Found by the review of 761de822. The payee had been admitted by a motion, and the transfer was cancelled while its answer was lost.

- **Cause.** A gateway starts from the genesis. Its own round of stopped instructions believed `UNKNOWN_MEMBER` before it had read the amendments, and so asked no ledger.
- **Fix.** `finish` reads the amendments itself, whoever calls it.
- **Cost.** None.
- **Test.** `TestNoNameIsBelievedUnknownBeforeTheAmendmentsAreRead`.
