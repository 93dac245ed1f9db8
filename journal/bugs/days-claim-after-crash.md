# days-claim-after-crash: a crash brought back the claim to a day whose blob a move had given up

## How it showed

A reader of [days-false-claim](days-false-claim.md) suspected it, and a test showed it. A move removed a garbled file, and the node crashed before it had saved its list of archived days.
It then claimed every day until the scrub reached the right one, and `may-destroy disk` would have counted it (R6).

## Cause

The file was removed at once, but the loss reached the disk only with the next saving of the list, up to a second later.

## Fix

Before a move removes a damaged file, the node removes the data folder's copy of each state machine's list, and syncs that. A day counts only if both copies name it. If this fails, the file stays and the
move is tried again. A removal needs no free space, and does not wait for the archive folder. A lock keeps a saving or a reading that began before the loss from undoing it.

## Tests

- replica: `TestALossOutlastsACrashBeforeTheListIsSaved` printed `a blob was given up, and after a crash the node says that it has every day`. It shows the node's claim, and does not run `may-destroy`.
- blob: `TestAMoveSaysWhenItGivesUpAGarbledBlob` now also checks that the file stays if the loss cannot be recorded.

## Cost

One more sync for each state machine, for each damaged file that is moved. No format changed.
What the scrub finds lacking is still saved up to a second later. The scrub removes nothing, so a crash in that second leaves the node as a crash just before the finding would have.

## The attempt to break it

By reading only. A second reader tried a saving and a reading of the list that race the loss, an older list in the archive folder, and a move that fails after it has set an unreadable file aside (that makes a link, so the next move meets the file again). Nothing was found.
