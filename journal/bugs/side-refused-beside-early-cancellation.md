# side-refused-beside-early-cancellation: a side of a cancelled trade is refused for its date

- **Severity:** wrong answer
- **Who is affected:** Members that send a side of a future trade which both parties have already cancelled.
- **What happens:** The side gets `FUTURE_TRADE_DATE`, with the advice to send it on that day. Nothing settles wrongly.
- **What to do:** Read the trade's status, and do not send the side again.

## How it showed

The review of 68e3ceba found it. No test shows this yet.

## Cause

`judgeNewSide` refuses it on purpose, so that no side's record has a future date.
