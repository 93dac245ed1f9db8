# days-slow-read: a read of the archive folder that took over 2 s was thrown away

## How it showed

By reading. If every node's folder were that slow, a blob could never be read.

## Cause

The caller gave up, and the result of its read was dropped. The next caller began another.

## Fix

Callers share one read for each blob, and a result that comes late is kept for the next to ask, up to 64 results and 64 MiB. The scrub waits for as long as a read takes, so it no longer calls a slow blob missing. A peer's call now waits only 200 ms, since that peer's next call may be for today's batches.

## Tests

replica: `TestASlowReadOfTheArchiveFolderIsNotThrownAway`, which holds a read up with a file lease. It fails if a read is forgotten when its caller gives up.

## Cost

Up to 64 MiB of memory.

## The attempt to break it

A second reader let a read end late, and then replaced the folder with an empty one. The test showed that the late result spoke for the new folder: [days-false-claim](days-false-claim.md).
