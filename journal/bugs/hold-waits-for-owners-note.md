# hold-waits-for-owners-note: a hold was not sent while the firm's provisos were used up

Found by the attempt to break [note-lost-with-its-folder](note-lost-with-its-folder.md)'s fix, which brought it in. The trade had twins, and settled.

- **Cause.** Every look at such a trade first left the note of its owner, and a hold or a cancellation begins with a look.
- **Fix.** Their looks leave none. Reads that name the owner still do.
- **Cost.** If a cancellation finds that its signed trade is saved, the folder records that before the note is left.
- **Test.** `TestNoHoldOrCancellationWaitsForTheNoteOfAnOwner`.
