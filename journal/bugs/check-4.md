# check-4: two answers to sides differed from PROTOCOL.md

## How it showed

In the records of the independent check, `SIDE_CHANGED` had a `differs` that was not 0, and a side with only another tolerance was told that its cash differed. And a second side under a trade id got `OBLIGATION_LIMIT` before `SIDE_EXISTS` (check-5), so its sender waited for a cut-off that could not help.

## Cause

The code and the page were written apart, and no test compared them at these points.

## Fix

The code gives way in both. `SIDE_CHANGED` names no term, and `GetSides` has the terms that were taken. `SIDE_EXISTS` comes first. The page now also says what P3 promises, that `UNMATCHED` has a `differs`.

## Tests

`TestAChangedSideIsNotToldOfATermThatIsTheSame` got `Reason:SIDE_CHANGED ... Differs:cash`. `TestASecondSideUnderATradeIDIsToldSoBeforeAnyLimit` got `OBLIGATION_LIMIT` for `SIDE_EXISTS`. The independent check now demands a `differs` of 0 in `SIDE_CHANGED`.

## Cost

The signed answer to a changed side has another byte for `differs`.

## The attempt to break it

A second reader held each row of PROTOCOL.md's table of answers to sides and requests against the order of the checks in the shard, by reading. Nothing was found.
