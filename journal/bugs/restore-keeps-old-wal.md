# restore-keeps-old-wal: a restored gateway applies the write-ahead log of a later crash

## How it showed

The review of 68e3ceba found it.

## Cause

SQLite deletes its log at a clean close, so the backup has none to overwrite the crash's. `store.Open` checks nothing.

## Fix

A closed folder now keeps an empty log (`FCNTL_PERSIST_WAL`), which a whole copy puts in the place of the crash's. That does nothing for a backup by 68e3ceba, or one of `gateway.db` alone. So each opening also counts itself in the database's header, and notes that count in the file `openings`. A database with a lower count than that file, beside a log that is not empty, is refused before SQLite sees it.

`TestABackupThatIsCopiedOverACrashIsNotDamaged` has both cases.

Openings alone were not enough. A one-file backup of a running gateway has the same count as its later crash. After one checkpoint and 130 more commits, the crash's log had the pages of the latest seal, and none of the entries'. So the damaged folder passed the seal, and offered a declined transfer for approval. The store now makes its own checkpoints, and counts each. It notes a count only after a whole checkpoint, since SQLite syncs no other. See `TestABackupFromBeforeACheckpointIsNotOpenedBesideALaterLog`.

A backup since the last checkpoint, with the crash's log, gives the latest state. That does not hold for one whose pages were rearranged, as by `VACUUM INTO`, so the manual still asks for an empty folder.
