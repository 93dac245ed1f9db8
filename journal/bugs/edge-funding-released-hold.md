# edge-funding-released-hold: funding could leave out a sale for a hold that had been released cycles before

## How it showed

By reading, and then by a test of the feed. A funding read names the cycle that the ledgers have applied, and for each shard the third highest of five authorities' last batches.
Two Byzantine authorities and one that lags can make that batch much older than the cycle. The page then had the obligations that the cycle left open, with their holds as of the old batch.

So a carried sale that the member had released at another desk counted as held, and nothing was asked for it, though later trades were counted. The read was true of no moment, and a member who went by it was short (B3).

## Cause

`GetUnsettled` took the cycle for what is open, and the batch for the holds, and let the batch be the earlier of the two.

## Fix

A batch from before the cycle's cut stands for that cut. All honest authorities know the same cut, so their pages are still equal. A shard that has yet to reach it says `early`.

## Tests

feed: `TestWhatACycleLeftOpenHasNoHoldThatWasReleasedBeforeItsCut` saw the seller's hold without the fix. The liars' part was not run.

## Cost

None. No format and no signed bytes changed.

## The attempt to break it

A reader who did not write the fix found no fault in it. By test, the fix's own test fails without it, and the funding tests of test/office pass with it.

By reading, a shard that has cut a cycle has answered all the batches of that cut, so the holds are there. Cycle 0 counts as cut. A hostile reader gains nothing, since it could always name the cut's batch.
The other figures of the read are no older than its cycle, or are only lower bounds: `GetOverruns` judges only trades that were saved after that cut, and the last closed cycle is raised by the trades that are listed.
The positions could be older than a reservation, which is [sdk-funding-misses-a-reservation](sdk-funding-misses-a-reservation.md).
