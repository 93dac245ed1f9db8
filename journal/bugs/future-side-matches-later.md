# future-side-matches-later: a side that is refused for a future date cannot be withdrawn until the day before it

**Found by.** Reading the fix of [refused-row-settles-later](refused-row-settles-later.md).

**How it showed.** Its withdrawal gets `FUTURE_TRADE_DATE` too. Whoever holds the signed side can send it once its date has come.

**Cause.** A side's records are archived a few days after they are written, so none may have a later date.

**Fix.** In version 3 such a withdrawal is acknowledged, and has a record that is never archived, with the marks of an early cancellation.

**Cost.** Three small records for each, within the limits of provisos. Sides of such a date are screened twice.

**Tests.** `TestASideThatIsRefusedForAFutureDateCanBeWithdrawn`.
