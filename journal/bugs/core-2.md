# core-2: the first member's dated obligations kept a false status, and every audit failed

This is also edge-1.

## How it showed

Netting's budget left out dated purchases of the first member of the genesis. In the next cycle they failed for want of its cash. Their status still blamed the budget, and the audit failed there for good.

## Cause

A dated obligation is recorded only when its short account changes. "Nobody is short" was noted as account zero, which is also the first member's cash.

## Fix

The note also says whether any account was short. That covers the opposite change too.

## Tests

audit: `TestADatedObligationThatTheBudgetLeftOutIsLaterToldItsShortfall` is the first case. It printed `the buyer has no cash, and 1547 of its purchases are still said to be left out only by netting's budget`, and now passes.

## Cost

One more byte for each open dated obligation in the council's snapshots and lots.

## The attempt to break it

A second reader looked at every other use of a short account, in the council, the audit, the shards' answers and the SDK. None takes account zero for nobody.
The new field is in the snapshot, and an obligation that waits for its date is never short. Nothing was found.
