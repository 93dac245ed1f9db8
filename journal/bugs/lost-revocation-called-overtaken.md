# lost-revocation-called-overtaken: a revocation that the council had lost could be refused, and leave its mandate live

A lead of the tenth hunt.

- **How it showed.** Only with a prepared folder: the ledger has the revocation's mark, and the council has not come to its number. The tenth hunt could not stage that with backups, since a council that has gone back on its kept heads does not become ready.
- **Cause.** A revocation that found its mark yielded to any mandate of another desk, even one that the folder knew to be older.
- **Fix.** It has [a note at the council](replayed-mandate-undoes-revocation.md) in place of that mark. The council loses that with the revocation, and a folder does not heed a note that it has itself.
- **Cost.** None.
- **Test.** `TestReplays/ALostRevocationIsGivenAgain`.
