# spared-trade-blocks-mandate: a ledger's outage got funded trades rejected behind one that was spared

The seventh hunt found it, at 0856bba.

## How it showed

A ledger was paused for 12 cycles. One failing trade kept its room throughout, and six funded ones were rejected as `OVER_MANDATE`.

## Cause

Late cycles spared the failing trade, but only an outage of the council let others queue.

## Fix and cost

In version 3. That of [disk-stall-is-no-outage](disk-stall-is-no-outage.md): any late cycle is disturbed. The least patience outlasts the failing trade's tries.

## Tests

`TestTradesWaitBehindOneThatALedgersOutageSpares`.
