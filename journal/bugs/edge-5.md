# edge-5: `withdraw` and `cancel` ended something else through a default

## How it showed

This is also intake-4. On the day after a side was sent, or for a side with a trade id, `withdraw --reference OUR-1` said `withdrawn`, and the side was then matched. `sign --cancel` by flags did the same for yesterday's trade.

## Cause

The trade date and the trade id are part of a name, and had defaults. A withdrawal or a cancellation of what has not arrived is rightly acknowledged.

## Fix

Unless both flags are given, `withdraw` first reads the side, and exits with 3 and sends nothing if none has arrived. A withdrawal that is named in full is still sent, so it can overtake its side, and the command
warns that no such side was saved. `sign --cancel` by flags needs `--trade-date`. Every command that signs under today's date by default names that date before it sends, so `match` can be repeated after midnight.

## Tests

`TestScripts/withdrawals` has both first cases, and printed `side "OUR-1": withdrawn` before the fix. `TestScripts/flags` has `sign --cancel`, and the naming of the date.

## Cost

`withdraw` reads before it sends.

## The attempt to break it

By reading, a second reader tried each mixture of given and default flags, files without a date, a withdrawal that is repeated, and one that overtakes its side. Those hold. `withdraw` took a JSON row of the other party's for the member's own side, which [edge-dropped-input](edge-dropped-input.md) mends.
