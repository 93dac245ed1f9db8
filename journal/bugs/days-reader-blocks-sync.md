# days-reader-blocks-sync: a reader of history could block a state sync

## How it showed

By reading. A member's read of an unreachable day held the lock that a restore needs, for ever.

## Cause

The lock was held through the whole of `Get`, with its wait for the archive folder.

## Fix

It is held only while memory and the indexes are read. What is archived never changes, and needs no lock.

## Tests

replica: `TestAReaderOfArchivedHistoryHoldsUpNoRestore`. With the lock held as before, it prints `a restore would wait for the reader`.

## Cost

None.

## The attempt to break it

By reading, a second reader asked whether a restore between the two halves of a read can make a record seem missing. The days that are archived only grow, and their volumes never change, so it cannot.
