# restore-keeps-old-wal: a restored gateway applies the write-ahead log of a later crash

## How it showed

The review of 68e3ceba found it.

## Cause

SQLite deletes its log at a clean close, so the backup has none to overwrite the crash's. `store.Open` checks nothing.

## Fix

A closed folder now keeps an empty log (`FCNTL_PERSIST_WAL`), which a whole copy puts in the place of the crash's. That does nothing for a backup by 68e3ceba, or one of `gateway.db` alone. So each opening also counts itself in the database's header, and notes that count in the file `openings`. A database with a lower count than that file, beside a log that is not empty, is refused before SQLite sees it.

`TestABackupThatIsCopiedOverACrashIsNotDamaged` has both cases.
