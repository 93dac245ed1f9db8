# worst-case-memory: the default totals let members make an authority need about 21 GB

[The attempt to break waiting on disk](../67-waiting-on-disk.md#the-attempt-to-break-it) found it. The aim is 8 GB. Smaller hosts would all stop until they had more memory, and nothing is lost.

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
and was expected to fail. [Other tests](memory-tests-use-old-totals.md) weigh whole processes. `TestCataloguesSpareMemoryAndChangeNothingElse` is for the names.

## The second part: one commit

A commit made all its records in memory, and put them at once. They took about 300 bytes for each page on which it gave an outcome. A league that filled every cycle for three weeks, and put one obligation for the same day
on each page, made the council need about 9 GB. A cycle that ended all 800 million that can wait needed gigabytes too. The sets of what waited for a turn, or was swept, took 80 bytes a page.

A commit now puts each record as it makes it, and the archive moves its open volume to a scratch index beyond 128 MiB. Nothing else is held for each page, or for each obligation outside the book, but the sweep's one bit.
[The design](../98-bounding-a-cycle.md) lists each structure. No rule has changed. Only the sweep's snapshot, the list of a cycle's pages and the moment of some catalogues differ, and only in version 3.

A commit hashes its exceptions a second time, after the certificate has gone out. A cycle that ends obligations in their lots reads those again at the commit, and beyond about 30 million also for each attempt.

`TestABookThatIsScatteredOverItsPagesFitsTheHost` was expected to fail. It now has twice as many pages, spread over many cycles, and also weighs turns, reservations and the last day.
`TestTheEndOfHundredsOfMillionsFitsTheHost` ends a 64th of 200 million, and `BenchmarkTheEndOfAllThatCanWait` of 800. Their peaks scale to 5.3, 5.6 and 6.1 GB. `TestRecordsThatOverflowMakeTheSameVolumes` is for the archive.

The case of 800 million passed only after [its workload was changed](../runs/ninth-hunt.md#changed-tests), so the bound is not shown for that shape.
