# api-light-callers-starve-the-rest: members with few rows each could keep every larger call of `Submit` out for good

## How it showed

In the model of the queue, 64 members each kept one call of 16 rows under way at a process that answers 1,000 rows a second. In 30 seconds each was served 480 rows, and members with calls of 17 and of 512 rows were served none.
So it was with 598 such members at 10,000 rows a second. They need be no league. That breaks promise 19.

## Cause

A caller with at most 16 rows does not wait, even if the window is full, but its rows counted against the window. Slow answers shrink that to 512 rows, which 32 such callers fill. A waiting call began only below the window, so never.

## Fix

Rows that went ahead count for at most half of the window. The calls that wait share the rest, as fairly as before.

## Tests

apiserver: `TestALeagueOfLightCallersCannotKeepOutTheOthers` printed `dealer was served 0 rows, and one of 64 light callers 480`.

## Cost

While light callers have more than half a window in progress, up to half a window more is in progress beside them, and one call that overfills it. The bound of 32,768 rows is as it was.

## The attempt to break it

By reading, the count of rows that went ahead is given back once for each call. By test, the fix did not reach a large network: [api-light-callers-fill-the-process](api-light-callers-fill-the-process.md).
