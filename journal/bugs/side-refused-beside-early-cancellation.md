# side-refused-beside-early-cancellation: a side of a cancelled trade is refused for its date

## How it showed

The review of 68e3ceba found it. Both parties cancel a trade that is dated three days ahead, and each then sends its side. Both got `FUTURE_TRADE_DATE`, with the advice to send it on that day.

## Cause

`judgeNewSide` refused it on purpose, so that no side's record has a future date.

## Fix

From version 4 the side is a retry or a conflict. Its acknowledgement goes in the record that an early withdrawal has, which is never archived and has the limit of provisos.
So its status, a changed copy and its withdrawal get the same answers before its date and after it. Every other kind of row already found such a trade.

## Tests

`TestASideOfATradeThatWasCancelledEarlyIsARetryOrAConflict` and `TestSidesOfATradeThatWasCancelledEarlyAreLimited`.
