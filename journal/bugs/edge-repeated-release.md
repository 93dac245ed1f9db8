# edge-repeated-release: repeating `korvane release-hold` after exit code 5 could undo a hold

## How it showed

In the attempt to break [edge-repeated-mandate](edge-repeated-mandate.md). The command released a trade, lost its report, and exited with 5, after which the same may always be sent again. Another desk then held the trade.
The second run released it again, so a trade could settle that the member's last word had held. `hold` and `urgent` did the like.

## Cause

Each run read the member's present version, and replaced that. Nothing told a repetition from a new order.

## Fix

The three commands read all their trades' versions first, and name them as `--replaces` before they send anything. With that flag they alter no conditions of a later version, say how the trade stands, and exit with 3.
If a later version already has what is asked for, as after a first run that was saved, the command succeeds. The SDK offers this as `ModifyUpTo`.

A run without the flag still goes on if its version is overtaken, since the status that it read may have lagged.

## Tests

`TestScripts/holds` loses the report of a file's release, holds one of its trades again, and repeats the command as it says. Before the fix the command named nothing,
and its repetition printed `trade "T2": from cycle 6 you have it released (version 4)`. `TestTheVersionsThatACommandNamesAreReadBackAsTheyWere` has the flag's form.

## Cost

One more flag, one more line on standard error, and one more read of each trade's status.

## The attempt to break it

By reading, a second reader tried a repetition that reads a lagging status, and one whose first run was saved. In the first, the row names an old version and is refused, and the next look finds the trade overtaken.
In the second, the row repeats the present conditions, so it undoes nothing. An overtaken trade ends the command with 3, and each step of a long file gets its own versions. Nothing was found.
A later hunt found that an overtaken trade could still be changed by the first run: see [sdk-overtaken-release-still-alive](sdk-overtaken-release-still-alive.md).
