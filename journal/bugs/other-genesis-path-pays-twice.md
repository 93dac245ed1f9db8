# other-genesis-path-pays-twice: the repeat of an unanswered payment paid again if its genesis was in another folder

Found by the tenth hunt, with a copy of the genesis and with a symbolic link to it.

- **Cause.** The note lay only beside the path as it was typed.
- **Fix.** It lies beside the file that a link names, and the user's own state has a link to it. A note without an id is not followed there if the nodes' addresses differ, since that may be a drill.
- **Cost.** One more link and sync for each command that makes up a value. A user without a home gets no link.
- **Test.** `TestARepeatFindsItsNoteWhereverItsGenesisIs`.
