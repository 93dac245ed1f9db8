# audit-acknowledged-with-other-terms: a history passed in which one identity was acknowledged with two sets of terms

## How it showed

A bug was planted in every node and in the audit's state machines: a shard took a conflicting version of a saved trade for a retry, and acknowledged it. That version never settled, and the audit passed.
So it did when a late side was acknowledged though its terms differed, or was told a cash amount that was not the saved one.
A1 says that a history which passes keeps promise 2, and AUDIT.md that the audit's own books would catch a bug that all nodes share. No real node has this bug.

## Cause

The audit's record of an identity had its cycle and its position, but not its terms. A later acknowledgement was held only against the cycle.

## Fix

The record has a hash of the terms, and every later acknowledgement of a row that has terms is held against it. A side that is acknowledged for a saved trade must be within its tolerance of the cash that it is told.

## Test

Two cases of `TestBugsThatAllNodesShareAreCaught`, on `TestAHistoryWithConflictsPasses`, printed `the audit does not say so`.
Four such planted bugs were also run on 10 mixed histories each, and were caught in 8 to 10. Without a planted bug, 60 mixed histories pass.

## Cost

About 10 bytes more under `$TMPDIR` for each trade, and one hash of 64 bits. No format changed.

## The attempt to break it

Nothing was found. By test, about 780 more mixed histories passed, with conflicting versions, late sides, former keys and forgotten dates.
By reading, a shard acknowledges a saved identity only after it has compared every field that the hash covers, and a side only within its own tolerance. A forgotten identity is never saved again, so the audit's record cannot be stale.
