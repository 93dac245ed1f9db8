# intake-6: a request to cancel that was refused could later cancel another trade with that id

## How it showed

A member asked to cancel its mistaken side, got `NOT_SAVED`, withdrew the side, and matched a corrected one under the same trade id. A replay of the refused request, with the counterparty's own, cancelled the corrected trade.

## Cause

A request signed only the identity, so it was good for whichever trade came to be saved under that.

## Fix

A request signs its trade's first cycle, which a party learns only once the trade is saved. One without it is `BAD_SIDE`, and one with another is `NOT_SAVED`. The SDK, and so `korvane request-cancel`, reads the status first, and signs nothing for a trade that is not saved. A client that guesses the cycle, which PROTOCOL.md forbids, is exposed only to a trade that is saved for that very cycle.

## Tests

`TestARefusedRequestCannotCancelALaterTradeWithOtherTerms` is the first case. It printed `a replay of ada's refused request and bob's own are answered [CANCELLATION_REQUESTED ], and the corrected trade is rejected as CANCELLED`. `TestSidesThatDifferAreCorrectedMatchedAndCancelled` in test/office checks that the SDK sends no early request.

## Cost

The signed bytes of a request change, and `Obligation` has the new field `first_cycle`. The SDK makes one read of statuses before it asks.

## The attempt to break it

A second reader tried, by reading, to have the SDK sign a request for a trade that is not saved, through a Byzantine authority that lies about its status. Three authorities must agree on the first cycle, so that fails. A refused modification can also be replayed later, but the SDK signs none for an unsaved trade, its sender can end it, and PROTOCOL.md says how. Nothing was found.
