# days-stray-index-run: a mount point's index run hid the storage's blobs

## How it showed

By a test against [days-folder-goes-and-returns](days-folder-goes-and-returns.md). The node was opening a mount point that had a segment of its own, as a refill from the peers leaves, when the storage was mounted.
The run that indexed that segment was written into the storage's index. The storage's own segment of that number then counted as indexed, and none of its blobs could be found, even after a restart.
They were still on the disk, but the node said that it had their days (R6) until the scrub came to them and asked the peers.

## Cause

The index goes by paths, and a run said only which numbers of segments it covered. Every folder has the same numbers.

## Fix

A run also has the name of each segment that was read for it, and that name has the segment's random mark. A store that opens looks up each of its segments that the index counts.
If one is lacking it rebuilds the index. If it may only read, it reads the latest segments as it would for a lost index, and still asks the index for the rest.

To write the index through a handle was considered first. That would have changed every index in the data folder too, and would not have mended an index that is restored beside other segments.

## Tests

blob: `TestARunThatStrayedFromAnotherFolderHidesNoBlob`. Before the fix both of its cases printed `the storage's blob is hidden by the mount point's run`.

## Cost

Opening a store takes one lookup for each segment, and the names lie together in each run. It also takes one `stat` for each segment that was indexed from its file: one for each restart, or all of them after a rebuild. The index of blobs has one more short record for each segment, and one that was written before is rebuilt once.
A segment that strays into a folder, under a number that the index counts, also has the whole index rebuilt. That reads every segment, and the folder's history is out of reach meanwhile.

## The attempt to break it

Two faults were found by test, and fixed.

- **The check could hide sound blobs.** An index that meets damage answers nothing more. So one damaged byte among the names hid, at every opening of a full folder, all blobs before the last 64 segments.
  A reader now opens the index again after a failed check. blob: `TestDamageToTheNamesOfSegmentsHidesNoOtherBlobFromAReader` printed `blob 0, of 100 bytes, is missing`.
- **A stray run still vouched that the last segment was synced,** so its last round was not written again before the rebuild. The check now comes first.
  blob: `TestARunOfAnotherFolderDoesNotVouchForTheLastRound` printed `the last round has 1048576 bytes, and Open wrote 20733`.

By test, an empty, torn or removed segment, or two with one number, do not have the index rebuilt at each start: `TestASoundIndexIsNotRebuilt`. It fails if either way of indexing leaves out a name.
The fix's own test fails without the fix. It swaps the folders on the goroutine that opens the store, so it has no race to lose.

By reading:

- A name has 31 bytes and a hash 32, so they cannot collide.
- Names and locations share a run, which appears by one rename, and a merge keeps every key. A reset condemns the runs first. So a crash at any step leaves an index that is true, or one that is rebuilt.
- A start opens only the data folder's two stores. The archive folder is opened in the background, and no tool opens a store. No document gives the index's records.

### A second attempt

It began from three cases that the first had left.

- **An index made from a shorter copy of the folder hid blobs.** A copy has the same names, so that index passed the check beside the original, and the node claimed days that it could not serve (R6).
  The record of a name now says how many bytes were read, and a segment that is longer fails the check. A segment that the store itself has finished needs no length, for no copy of it is longer.
  blob: `TestAnIndexOfAShorterCopyHidesNoBlob` printed `blob 1, of 100 bytes, is missing` in both cases. `TestASoundIndexIsNotRebuilt` has a new case, for a file that is longer than is ever read.
- **A stray segment has the whole index rebuilt.** That is kept, for the store cannot tell a stray segment from a stray run. By reading, it loses nothing: no segment is removed, and the data folder's stores are rebuilt before the node answers.
  A blob that cannot be read meanwhile is asked of the peers until the caller's time ends, which gives an error and never "no such record".
  But the node could claim the days of a lost folder for as long as the rebuild took. That is [days-claim-while-unreadable](days-claim-while-unreadable.md), and is fixed.
- **A dangling link that is named as a segment has the index rebuilt at every start.** That is kept too. It costs time until the link is removed, breaks no promise, and the node makes no such file.
  To count the link as read would hide its blobs when its target came back. blob: `TestASegmentThatIsListedButAwayHidesNoBlob` passed without any change.

By reading, a copy of full length with damaged bytes still passes the check. Its index lacks only the damaged blobs, which is the same as rot: the scrub finds them missing and asks the peers.

### A third attempt

It looked for harm from the recorded lengths in ordinary running, and found none.

By a test that was not kept, a store was written to and restarted 150 times, with bytes added to its last segment before about four starts in ten, as a torn write leaves.
In five runs no segment was read at more than one start, and every blob was found. The second attempt's tests each passed 100 times, some under the race detector.

By reading, a length is recorded only for a segment that is never written to again: a restart begins a new one, and a rebuild in a running store ends before the active one.
A power cut can only shorten the file, and a salvaged read has the file's full length. The added `stat` of an archive folder's segments is made in the background, with the rest of its opening.
