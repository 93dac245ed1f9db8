# edge-interrupted-read: an interrupted read exited with 4

## How it showed

It was seen by hand. The table of exit codes says 130.

## Cause

The code that an error had chosen went before the interruption that had caused it. `evidence` did not look at an interruption at all.

## Fix

After an interruption, 4 and 5 become 130, and `evidence` fails.

## Tests

`TestAnInterruptedCommandSaysSoByItsExitCode`, which got 4 from each command before the fix.

## Cost

None.

## The attempt to break it

By reading, a second reader followed an interruption through `outcomes --follow`, `obligation --wait`, `motion approve --wait`, `export`, `status` and `may-destroy`. Each ends with 130. Nothing was found.
