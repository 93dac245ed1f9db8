# remade-folder-drops-spare: a repeat paid again if the folder of notes had been deleted and made anew

Found by the attempt to break [moved-genesis-folder-pays-twice](moved-genesis-folder-pays-twice.md)'s fix.

- **Cause.** That fix knew the folder by its inode, which ext4 uses again.
- **Fix.** The folder has an empty file with a random name.
- **Cost.** One more listing of the folder. It was not timed.
- **Test.** `TestARepeatFindsItsNoteAfterItsFolderHasMoved`.
