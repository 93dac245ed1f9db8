# restore-keeps-old-wal: a restored gateway applies the write-ahead log of a later crash

- **Severity:** wrong answer
- **Who is affected:** Members that copy a backup over the data directory of a gateway that has crashed.
- **What happens:** The crash's write-ahead log is applied to the older database, which damages it.
- **What to do:** Restore into an empty directory.

## How it showed

The review of 68e3ceba found it. No test shows this yet.

## Cause

SQLite deletes its log at a clean close, so the backup has none to overwrite the crash's. `store.Open` checks nothing.
