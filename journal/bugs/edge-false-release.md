# edge-false-release: a held trade was said to be released

## How it showed

By reading, and then on a local network. While the seller held a venue's trade, `korvane obligation` told the venue `held by the seller; released since`. It told the parties the same of every trade that was rejected as `HELD`.
Of a shaped trade it never said `released since`, and it put a hold or a request to cancel at the end of the last part's line, even if that part had settled.

## Cause

A status says who holds a trade now only while the trade is open, and only to its parties. The command took that silence for a release. For a shaped trade, who held it in a cycle is in the parts' statuses, and the text was added after their lines.

## Fix

The command speaks of present holds only to a party of an open trade. What concerns a whole shaped trade is in its first line, and is held against the parts that are open. The JSON was right, and has not changed.

## Tests

`TestATradeIsSaidToBeReleasedOnlyIfItIs` and `TestWhatConcernsAWholeShapedTradeIsNotToldOfItsLastPart` both failed before. The case on the local network was run again with the fix.

## Cost

None.

## The attempt to break it

A second reader traced, by reading, each state for which a node says who held or holds a trade, for a party and for a venue, and the other commands that print holds. `funding` does so only to a party of an open obligation, and `outcomes` not at all. Nothing was found.
