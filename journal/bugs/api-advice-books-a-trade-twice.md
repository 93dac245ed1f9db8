# api-advice-books-a-trade-twice: following a refusal's advice paid a trade twice

**How it showed.** `VENUE_SUSPENDED` told the parties to sign the trade themselves. They did, the venue was reinstated and sent its file again, and the buyer paid twice.

**Cause.** One sentence served for a final rejection and for a refusal that can end. `FUTURE_TRADE_DATE`, `STALE_TRADE_DATE` and `SECURITY_DELISTED` had the same fault.
"Use a new trade id" was also given for one rejected part of a trade whose other parts had settled.

**Fix.** Each sentence is now safe wherever its reason is given. A new identity is advised only for what a status shows as rejected. The help of `mandate --revoke` no longer
calls a repeat always safe: it ends a mandate given meanwhile, as it is meant to.

**Not done.** The parties still cannot cancel a suspended venue's unsaved trade, so they must wait for a reinstatement, or until its date is too old. ([refused-row-settles-later](refused-row-settles-later.md) has since done that.)

**Tests.** `TestNoAdviceCanHaveATradeBookedTwice`, `TestScripts/suspendedvenue`.
