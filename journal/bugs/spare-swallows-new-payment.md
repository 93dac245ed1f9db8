# spare-swallows-new-payment: a new payment was taken for one that another login had finished

Found by the attempt to break [moved-genesis-folder-pays-twice](moved-genesis-folder-pays-twice.md)'s fix, which brought it in.

- **Cause.** Once the folder was made anew, the first login's spare counted as a sure repeat.
- **Fix.** A spare counts as an old note. If the network has had its payment, the command sends nothing, and exits with 8.
- **Cost.** After a move, a true repeat of a payment that has arrived needs its `--id`.
- **Test.** `TestARepeatFindsItsNoteAfterItsFolderHasMoved`.
