# sdk-token-of-a-wrong-clock: a handle was still refused after its host's clock had been put right

## How it showed

By reading, and then by a test. A member's clock was a day ahead, and the nodes answered `BAD_PASS`, whose advice is to check the clock. Once it was set back, that handle's calls were refused all the same, and would have been for most of a day.

## Cause

A handle kept an auth token until it had less than five minutes left. A node refuses one that has more than an hour left.

## Fix

A handle also signs a new auth token if the one that it has would outlast a new one.

## Tests

client: `TestAHandleWorksAgainOnceItsClockIsSetBack` was refused with `BAD_PASS`.

## Cost

None.

## The attempt to break it

The test fails without the fix. By reading, a clock that is set forward, or that stands still, is handled rightly, and nothing else keeps auth tokens.

The SDK had the same mistake in one more place. It notes by the host's clock when each node last answered, and asks for handovers first unless a quorum has answered in the last 30 s.
Once the clock was set back by a day, answers from before counted as recent for that day, so an idle client could have believed three retired authorities without asking the others.
An answer that seems to lie in the future now counts as old. A test failed before that.

That cure was not whole. A client that stayed idle until its clock had caught up with those answers took them for recent again, for 30 s.
The monotonic clock alone would not do either, since it stands still while a host sleeps. The time of the last request for handovers went by that clock alone, so a host that had slept did not ask again.
Both times are now recent only if both clocks say so. `TestTheRosterIsConfirmedThoughTheHostsClocksDisagree` has the three cases, and each fails if the check that it needs is taken out.
