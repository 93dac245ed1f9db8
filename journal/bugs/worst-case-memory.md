# worst-case-memory: the default totals let members make an authority need about 21 GB

**This bug is open. Smaller hosts would all stop until they had more memory, and nothing is lost.**

## How it showed

The aim is 8 GB. [The attempt to break waiting on disk](../67-waiting-on-disk.md#the-attempt-to-break-it) measured the fullest book at a sixteenth of its size, and the names of lots of one row.
[The sum](../../docs/SIZING.md#what-the-rules-allow) is by arithmetic. No authority has been run with every total used up.

## Cause

The fullest book takes 8.5 GB, [its draft](../76-drafts.md#the-attempt-to-break-it) 4.4, and the marks and names of what waits 4.5. It was 33 GB in all, [before](../74-the-market-at-full-size.md#memory) names were packed and checkpoints stopped copying them.

## Fix

None yet for the rest. The book's carried columns could be packed. Until then, `status` shows each total filling, and a motion can lower it.

By arithmetic, packing the book is not enough. What waits, the checkpoint, reservations, sides and caches come to 8.5 GB without it or its draft. So the names and marks of what waits must go to disk as well.
The sum also leaves out the table of balances, which has up to 29 MB in the brief's market, and as much for each of eight drafts.

## Tests

`TestTheDefaultRulesKeepTheCouncilWithinEightGigabytes` is expected to fail. It checks `council.WorstMemory`, and measures nothing.
