# api-light-callers-fill-the-process: some two thousand light callers could still keep every larger call of `Submit` out

## How it showed

In a test of the queue, 2,048 members each kept one call of 16 rows under way. A call of 512 rows had not begun after each of them had been served 512. That breaks promise 19 in a network as large as PERFORMANCE.md measures. One of 600 members cannot have it.

## Cause

The fix of [api-light-callers-starve-the-rest](api-light-callers-starve-the-rest.md) kept half of the window open. But a call that waits also needs room below the bound of 32,768 rows, and light callers could take all of that.

## Fix

At most 26,624 rows may have gone ahead, which leaves room for the largest call. Further light callers wait their turn.

## Tests

apiserver: `TestThousandsOfLightCallersLeaveRoomForALargerCall` printed `the dealer's call has not begun, and 32768 rows of light callers are in progress`.

## Cost

A light caller may wait once 1,664 others have gone ahead, where that took 2,048.

## The attempt to break it

The test fails without the fix, and has no clock and no goroutine. The queue was also run for 600 rounds with 600 to 3,000 light callers in a random order, beside calls of 512 or 4,096 rows, with quick answers and with slow ones.
The larger caller was never a whole call behind the light callers that had to wait. With 2,048 of those or more and the smallest window, that can mean no turn in 600 rounds.

A light caller that calls again the moment it is answered keeps its place among the 1,664 that go ahead. In the worst run those were served 9,584 rows each, and one that waited 112. Those who wait still get equal rows, and a network of 600 has no light caller that waits for this bound.
Both findings were later fixed: see [api-light-callers-keep-their-places](api-light-callers-keep-their-places.md).
