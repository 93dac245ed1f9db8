# lent-room-passes-mandate: V2 did not allow for lent room

The review of 761de822 found it.

## How it showed

In a ledger's outage, under a limit of 100, a trade of 100 settled in cycle 5 while one of 90 was open for cycle 6.

## Cause

A cycle lends room beside the trades of its own and earlier cycles. PROTOCOL.md said so, and V2 did not.

## Fix

V2 now says it. The rule stays, since it is the order that the venue would have had without the outage: the first trade ends before the second's cycle begins. No cycle settles more than the limit, and what a revocation cannot stop never exceeds it.
To count the later trade would make the earlier wait for a day, or lose its last day. To queue the later one would push out a trade that was within its mandate.

## Tests

`TestATradeWithinItsMandateIsNeverPushedOut`.
