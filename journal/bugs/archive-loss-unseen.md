# archive-loss-unseen: rot in an archived file went unseen until the daily scrub

## How it showed

The review of 0856bba found it by reading. `may-destroy disk` believed the other nodes' lists of whole days.

## Cause

Nothing read the archive between two scrubs. Recent days were read once an hour, and not asked about at all.

## Fix

A node compares its archive's file sizes every two seconds, and doubts every day if a file has gone or shrunk.
Before `may-destroy disk` says yes, it has the other nodes and their workers scrub all their history, by `CheckHistory`. A node of an earlier release cannot be asked, and is believed as before.

The command has no key by then, so anybody may ask. A reading therefore stands for three times as long as it took, which bounds what strangers can make the disks do.

## Cost

A yes waits for the whole history to be read, at 32 MB/s.

## Tests

`TestAnArchivedFileThatIsRemovedIsMissedAtOnce`, `TestRotInAnArchivedFileIsSeenBeforeADiskIsGivenUp`.
