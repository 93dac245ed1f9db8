# moved-genesis-folder-pays-twice: the repeat of an unanswered payment paid again if the folder of its genesis had moved

Found by the eleventh hunt, with a folder that was renamed, and with a link to one that was pointed at a new copy. It was left by [other-genesis-path-pays-twice](other-genesis-path-pays-twice.md)'s fix.

- **Cause.** The link in the user's own state then led nowhere, as it does once an order is over.
- **Fix.** The link names the note's true path, and the user's state also has a spare of the note. That counts only if the note's whole folder has moved or gone. A note that is missing from its own folder is over, as before.
- **Cost.** Two more small files, with their syncs, for each command that makes up a value. It was not timed. The moved folder keeps its note, so a line that is run with that genesis again is still a repeat, and says so.
- **Test.** `TestARepeatFindsItsNoteAfterItsFolderHasMoved`.
