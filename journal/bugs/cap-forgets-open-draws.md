# cap-forgets-open-draws: short outages let more fall due than a mandate's cap

**Found by** an attempt to break [allowances](../102-allowances.md) on real processes, before any release had them.

**How it showed.** A thief dated all its trades for one day. With a limit of 1,000 and a cap of 1, four pauses of a ledger left 5,000 due at once, and the audit passed.

**Cause.** The cap bounded the draws since the allowance last lapsed, and a lapse forgot those that were still open.

**Fix.** A draw must also leave no more open than the limits and the cap together. The audit and the judge hold each cycle to that.

**Tests.** `TestOutagesThatFollowEachOtherNeverLeaveMoreOpenThanTheCap` and `TestAHistoryWithDrawsThatStayOpenPasses`.
