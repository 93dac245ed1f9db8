# worst-case-memory: the default totals let members make an authority need about 33 GB

**This bug is open. Smaller hosts would all stop until they had more memory, and nothing is lost.**

## How it showed

The aim is 8 GB. [The attempt to break waiting on disk](../67-waiting-on-disk.md#the-attempt-to-break-it) measured the fullest book at a sixteenth of its size, and the names of lots of one row.
[The sum](../../docs/SIZING.md#what-the-rules-allow) is by arithmetic. No authority has been run with every total used up.

## Cause

Members can give every page a lot for each date. Each lot's name stays in memory, and a checkpoint copies the names twice. The fullest book takes 7 GB more.

## Fix

None yet. A group's names and marks could be kept in a record, and the book's carried columns packed. Until then, `status` shows each total filling, and a motion can lower it.

## Tests

`TestTheDefaultRulesKeepTheCouncilWithinEightGigabytes` is expected to fail. It checks `council.WorstMemory`, and measures nothing.
