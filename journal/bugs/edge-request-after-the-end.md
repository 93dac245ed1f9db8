# edge-request-after-the-end: the first request to cancel a settled trade was told that the trade stays due

## How it showed

On a local network. `korvane request-cancel` of a trade that had settled printed `requested: ... the trade stays due until the counterparty asks to cancel it too`, and exited with 0.

## Cause

A shard does not know which trades have ended, so it keeps a request for any saved one. The SDK had just read the trade's status, and used only its first cycle.

## Fix

If that status is final and the request is only kept, the SDK decides it by the status. The command then says `too late`, and exits with 3. The request is still sent, so that one which is repeated after it has won gets its acknowledgement.

## Tests

`TestARequestToCancelATradeThatHasEndedIsTooLate` printed `kept: true, decided: false`. `TestScripts/sides` had demanded the wrong answer. It now demands `too late` for the settled trade, and `requested` and then `cancelled` for one that is open.

## Cost

None. A status may lag, so a request that is made just after the end can still be told only that it is kept.

## The attempt to break it

A second reader traced, by reading, a first request for a trade that was cancelled by both signatures, that is shaped, that is forgotten, or that ends between the read and the request.
A cancelled trade's request gets the saved cancellation's answer, so `cancelled` is never printed with the advice of a request. Nothing was found.
