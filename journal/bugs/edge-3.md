# edge-3: numbers padded with zeros were read as octal

## How it showed

`transfer --amount 0000250000` paid 86,016.

## Cause

The flag library parses whole numbers with a base that it guesses.

## Fix

`makeFlagsStrict` wraps every flag of every command, so a new flag cannot have the fault. A number is decimal digits and nothing else. The same wrapper refuses the other ways in which a flag was dropped or
changed: a second value, an empty text (`--id "$UNSET"` made a new random id), a negative count, a zero that stood for the default, and a duration with a part of a millisecond.

## Tests

`TestEveryFlagIsDecimalAndIsGivenOnce` walks all commands. `TestScripts/flags` signs padded amounts, and `TestScripts/unprinted` pays one, as the first case did. Before the fix `--quantity 0100` signed 64.

## Cost

None.

## The attempt to break it

A second reader went through every number that does not pass through a flag: the columns of a file, JSON rows, a motion's arguments, a mandate's limits, cursors, lists of shards, face values and a cycle's number. By reading, all are decimal, and refuse or saturate into a refusal what is too large. Only the Node.js example read hexadecimal, which [edge-node-example](edge-node-example.md) describes.
