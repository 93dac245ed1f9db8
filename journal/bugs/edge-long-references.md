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

## The attempt to break it

By reading, a second reader tried the seller's messages, the parts of a shaped trade, and the advice of an unmatched side. Each has the member's own reference in its supplement, and none has the other party's. Nothing was found.
