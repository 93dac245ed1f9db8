# log-9: a full archive folder could not be read

## How it showed

After one failed write, nothing in the folder could be read for as long as it was full.

## Cause

The store was closed after a failure, and to open it again it had to write an index.

## Fix

`blob.OpenReadOnly` writes nothing, and holds in memory what the index lacks. The node falls back on it after a failed write or merge, and at a start. The next write tries to open the folder for writing again, while reads go on.

## Tests

replica: `TestAFullArchiveFolderCanStillBeRead`, which is the first case, and now also covers a restart and the return of room. Before: `nothing that is in the folder can be read, for as long as it is full`.

## Cost

If the index is lost while the folder is full, only its last 64 segments can be read until there is room. The rest comes from peers.

## The attempt to break it

By reading, a second reader followed a failed write, a failed sync and a restart through the read-only store. No file leaves the data folder after a failed write, and a read that meets a replaced store is repeated. Nothing was found.
