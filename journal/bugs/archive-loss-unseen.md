# archive-loss-unseen: rot in an archived file goes unseen until the daily scrub

**This bug is open.**

## How it showed

The review of 0856bba found it by reading. `may-destroy disk` believes the other nodes' lists of whole days.

## Cause

Nothing reads the archive between two scrubs.

## Fix

In part. A node now compares its archive's file sizes every two seconds, or less often if that is slow, and doubts every day if a file has gone or shrunk. Changed bytes still wait for the scrub. A check at `may-destroy`'s wish was not tried.

## Tests

`TestAnArchivedFileThatIsRemovedIsMissedAtOnce` passes. `TestRotInAnArchivedFileIsSeenBeforeADiskIsGivenUp` is expected to fail.
