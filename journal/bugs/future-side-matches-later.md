# future-side-matches-later: a side that is refused for a future date cannot be withdrawn until the day before it

**Found by.** Reading the fix of [refused-row-settles-later](refused-row-settles-later.md).

**How it showed.** Its withdrawal gets `FUTURE_TRADE_DATE` too. Whoever holds the signed side can send it once its date has come.

**Cause.** A side's records are archived a few days after they are written, so none may have a later date.

**Still open.** It needs a record that lasts, as an early cancellation has. If the side has a trade id, both parties can cancel that trade now.

**Tests.** `TestASideThatIsRefusedForAFutureDateCanBeWithdrawn` is expected to fail.
