# queue-ousts-admitted-trade: a trade that was within its mandate was rejected as over it

The review of 0856bba found it.

## How it showed

`mandates` counted a trade of 500 as open. An older trade of 1,200 then got the room, and the smaller one was queued and rejected.

## Cause

A trade that had waited was counted as open from its cycle's opening, or from its own place, though its room came with a later commit.

## Fix

In version 3. What waits is judged at that commit's place in the log, after all that was saved before it. If later cycles were open by then, the room is only lent for one cycle. [Entry 86](../86-measuring-outages.md) has the design.

## Cost

A large trade can be overtaken by small ones that are saved between a cut and the commit.

## Tests

`TestATradeWithinItsMandateIsNeverPushedOut`.
