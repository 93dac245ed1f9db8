# edge-7: cancelling a waiting trade got no answer until the next cut

## How it showed

`korvane cancel` of a trade that had waited for its date for more than one cycle ran into its timeout, and exited with 5.

## Cause

The SDK knew that a cancellation had won only from a status of the cycle just before it. A dated obligation's status names the cycle of its last change.

## Fix

`GetStatusResponse` says which settled cycle its statuses heed. The three authorities that agree on a status must also agree that it heeds the cycle before the cancellation's.
The number is read before the statuses, and is the least of all the processes that answered. It is no part of the status, so other reads agree as before.

## Tests

`TestScripts/cancel_waiting` is the case that first showed it. Before the fix it printed `unanswered: it is saved, and wins unless cycle 4 or an earlier one decides the obligation`.
`TestTheCancellationOfAWaitingTradeIsDecidedOnlyByACurrentStatus` checks that an old status decides nothing.

## Cost

The response has one more field. No signed byte changed.

## The attempt to break it

By reading, a second reader tried statuses that are newer than their number, workers that lag behind each other, shaped trades, and two liars who claim to be current. An honest authority must agree on both the status and the cycle, and it reads the cycle first. But if the trade date was forgotten between the acknowledgement and the read, `cancel` printed `unanswered` and exited with 0.
It now says `forgotten` and exits with 6. `TestACancellationThatCannotBeDecidedAnyMoreIsNoSuccess` failed before that.
