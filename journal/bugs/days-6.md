# days-6: an archive folder that was absent at the start was never opened

## How it showed

The nodes started before their archive folders were there. A minute after all came back whole, no old outcome could be read.

## Cause

The node looked for the folder once.

## Fix

The node looks every 2 s, and before each write. It also notices when another folder has come to have the path, as when a file system is mounted over an empty one, and opens that. What it knew of a folder that has gone is void at once, so it reports those days as missing, and `may-destroy disk` does not count on them.

An empty or missing folder at a start is still taken for a lost one and refilled, since a node must repair itself. The runbook says how to keep that from filling the disk beneath a mount point.

## Tests

- replica: `TestAnArchiveFolderIsReadOnceItIsMounted`, `TestWhatWasKnownOfALostArchiveFolderIsVoid`.
- The first case, `TestAnArchiveFolderThatComesBackIsReadAgain` in test/faults, printed `a minute after every archive folder came back whole, the oldest outcomes cannot be read`, and now passes.

The tests as they now stand were first seen to fail later, with the fix undone by hand, so that the node looked for the folder once. The first printed `the folder is back, and cannot be read`,
the second `0 days were missing at first, 0 while the folder was away`, and the one in test/faults what is quoted above.

## Cost

One or two `stat` calls every 2 s.

## The attempt to break it

The check of the promises took the folders away under running nodes, and a day was then moved into an empty one that a returning mount would hide. That is [days-stand-in](days-stand-in.md).

A second reader changed the folder while the scrub was refilling a day. The test showed that the node then claimed the day: [days-false-claim](days-false-claim.md).
