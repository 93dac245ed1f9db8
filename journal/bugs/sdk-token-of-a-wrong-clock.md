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

Nobody else has tried yet.
