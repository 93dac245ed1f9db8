# peers-3: one node's error kept a member's program busy past any deadline

## How it showed

A node answered with an error of 100,000 empty details. A call of the SDK with a deadline of 1 s took 27 s, and 16 MB of them would have taken a day. Between nodes, such refusals took four cores.

## Cause

Connect copies an error's list of details for each one that it decodes, and errors had the same limit on their length as messages.

## Fix

Package `base/wary` fails the response before Connect has more than 2 KiB of an error. That covers a response whose status is not 200, and the last message of a stream.
The request says which calls are streams, since a server could lie about it.

## Tests

- `TestAnErrorWithManyDetailsDoesNotOutlastTheCallersDeadline`, the first case, printed "an error of 300 KB kept a call with a deadline of 1s for 39s". Two tests beside it cover a stream, and work that is left behind.
- `TestAPeersRefusalsStayWithinItsProcessorTime` printed "131 refusals of 32 KB took 18.7s of processor time in 5s".
- `TestOnlyLongErrorsAreCutOff` checks the limit to the byte, however the response is split.

## Cost

An honest error of over 2 KiB would lose its text. No format changed.

## The attempt to break it

By reading only. A second reader tried a compressed error (neither client accepts compression), an error in the headers (4 KiB between nodes, and 16 KiB in the SDK), a false content type, and a stream's last message split across reads.
Nothing was found.
