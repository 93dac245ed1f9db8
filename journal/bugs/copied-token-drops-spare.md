# copied-token-drops-spare: a repeat paid again if an earlier copy had taken the place of its folder

Found by the attempt to break [remade-folder-drops-spare](remade-folder-drops-spare.md)'s fix.

- **Cause.** The copy had the folder's token, so the missing note seemed to be over.
- **Fix.** The inode must match too. To roll back the files of the very same folder is to delete the note, which gives its order up.
- **Cost.** None.
- **Test.** `TestARepeatFindsItsNoteAfterItsFolderHasMoved`.
