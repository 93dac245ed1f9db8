# stale-message-pending-for-ever: a sese.023 with an old trade date got 503 for ever

Found by the review of 68e3ceba.

- **Cause.** `STALE_TRADE_DATE` is provisional, since the schedule may have run ahead.
- **Fix.** A new message is refused by the gateway's own calendar, before anything is signed. One that is signed already is refused once the calendar and the network agree.
- **Test.** `TestAMessageIsTakenOnlyOnItsOwnTerms`.
