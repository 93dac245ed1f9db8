# worst-case-memory: the default totals let members make an authority need about 21 GB

**Part of this bug is open.** [The attempt to break waiting on disk](../67-waiting-on-disk.md#the-attempt-to-break-it) found it. The aim is 8 GB. Smaller hosts would all stop until they had more memory, and nothing is lost.

## Cause

The fullest book has 29 million obligations, and needs no funds. A cycle held three lists of the carried ones at up to 84 bytes each, a checkpoint a fourth, and a draft 150 bytes for each failure.
The names and marks of 800 million that wait were in memory, twice while a cycle changed them. Three more causes were in nobody's sum:

- Urgent exchanges copied every debit for both its accounts, which came to 130 bytes a row.
- A checkpoint held a cycle's records twice, and they can be a gigabyte.
- One lot that awaited its commit kept its whole group unpacked, at 80 bytes a lot.

## Fix

Each of those is now packed, shared or on disk. [The design](../93-the-book-in-memory.md) has each step with its figures. No limit is lower, and no digest or snapshot of versions 1 and 2 has changed.
At full size, the greediest book that we know took 5.8 GB of live heap. The shared snapshot and the names on disk need version 3.

## Cost

Reading a carried obligation unpacks it. A draft's repair works out the amount of each failure again, where it copied it. A group of lots with many names or marks is one more record to read.

## Tests

`TestTheFullestBookOfTheDefaultRulesFitsItsHost` plays a 64th of that book, with drafts, a retry and a checkpoint, and holds the live heap to a 64th of the estimate. `TestTheDefaultRulesKeepTheCouncilWithinEightGigabytes` holds the estimate to the host,
and was expected to fail. Together they restore what was lost when the older tests of memory were set to version 1's totals. `TestCataloguesSpareMemoryAndChangeNothingElse` is for the names.
No test fills a whole authority's process at today's totals: its sides and caches are added by arithmetic.

## What is still open

A commit makes all its records in memory, and puts them at once. They take about 300 bytes for each page on which it gives an outcome, and a few for each obligation.

- A league that fills every cycle for three weeks, and puts one obligation for the same day on each page, has 13 million pages change in one commit. `TestABookThatIsScatteredOverItsPagesFitsTheHost` is expected to fail, and scales to about 9 GB for the council.
- By arithmetic, a cycle that ends all 800 million that can wait, by a suspension or on their last day, needs about 3 GB beside its book.

A cure would have a commit write its records to disk as it makes them. That changes the contract between every state machine and its archive, and was not built.
