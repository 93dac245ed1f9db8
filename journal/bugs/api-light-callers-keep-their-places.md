# api-light-callers-keep-their-places: of thousands of light callers, those who had gone ahead once always did

## How it showed

In the attempt to break [api-light-callers-fill-the-process](api-light-callers-fill-the-process.md). In the model of the queue, 3,000 members each keep one call of 16 rows under way. Some were served 8,576 rows, others 96, and a member with calls of 512 rows none.
Promise 19 gives each member that wants more an equal number of rows, whatever its client does. A network of 600 cannot have this.

## Cause

Only 1,664 such callers can go ahead. The room that an answered call left went to the next light caller to arrive, which was its own sender, and never to one that waited.
Those who waited shared half a window with the larger calls, and held them back by having been served so little.

## Fix

When a call that went ahead ends, its room goes to the waiting light caller that has been served least.

## Tests

apiserver: `TestThousandsOfLightCallersGetEqualRows` printed `one light caller was served 400 rows, and another 16`. It answers the calls in the order in which they began.
Two drafts answered them in the order of the callers. One passed without the fix, since it answered a call in the moment that it began. The other failed with the fix, since the last callers of each round found no later answer to make room for them.

In a run that was not kept as a test, 600 to 3,000 light callers called beside one with 512 or 4,096 rows, at three sizes of the window. The light callers' rows differed by one call at most, and the larger caller was never a whole call behind them.
The figures for 600 were the same with and without the fix.

## Cost

Each answer to a call that went ahead looks through the waiting callers once or twice more. No format changed.

## The attempt to break it

By test: the fix's test fails without it, and has no clock. In a run that was not kept, 600 to 3,000 callers were answered out of order at four sizes of the window, with refusals, waits given up and three larger callers.
The queue's sums stayed true and within their bounds, and it never stood still. Light callers' rows differed by six calls at most, where without the fix one had 16 and another 592.

In that run 197 callers who each kept two calls of 16 rows under way, and so were not light, got as few as half the rows of the 1,800 light ones, where without the fix they got a fifth of the most.
They share half the window, as PROTOCOL.md says, and those who send less go first.
