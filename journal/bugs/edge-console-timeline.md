# edge-console-timeline: one liar could stop the console's timeline

## How it showed

By reading. If only a liar says that it signs, the status report has its word for the last committed cycle.

## Cause

The console moved its window to that cycle, and never moves it back.

## Fix

The window goes no further than the last cycle of the authority whose timelines are shown.

## Tests

`TestNoOtherAuthorityCanMoveTheTimelineIntoTheFuture`. With the report's figure alone, the timeline begins with cycle 1099511627489.

## Cost

None.

## The attempt to break it

By reading, a second reader tried a report with a false cycle, and one in which the source is missing. The window then moves no further than the source's own cycle, or not at all. Nothing was found.
