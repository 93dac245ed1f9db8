# edge-long-references: sese.024 and sese.025 lacked a side's long reference

## How it showed

By reading. A reference of over 35 characters became `NONREF`, and was nowhere else in the message.

## Cause

The supplement had only the trade id.

## Fix

The supplement has the member's own `Reference`. STATEMENTS.md also lacked the codes of holds and of netting's budget, and now has them.

## Tests

`TestASidesLongReferenceIsInItsTradesMessages` printed `sese.025 lacks the reference`.

## Cost

None.
