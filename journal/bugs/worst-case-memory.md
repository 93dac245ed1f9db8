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
`TestTheEndOfHundredsOfMillionsFitsTheHost` ends a 64th of 200 million, and `BenchmarkTheEndOfAllThatCanWait` of 800. `TestRecordsThatOverflowMakeTheSameVolumes` is for the archive.

## The third part: many small groups

The case of 800 million at first passed only after [its workload was changed](../runs/ninth-hunt.md#changed-tests) to fewer and larger cycles. With the first workload restored it again needed 117 MB, of an allowed 103.
A heap profile at that peak had 28 MB in the packed names and marks of the 6,000 groups. Each group could keep 4 KiB of those without a catalogue, and the commit held the old ones beside the new.
That part does not shrink with the totals, so the scaled trial counted it 64 times. But it is real: two months have 17,000 groups, and shorter cycles more.

A group now keeps 512 bytes at most, beside its share of its catalogue. The first workload then needs 95 MB, and the other memory tests pass with it too. Nothing was run at full size.
The cost is one more record for most cycles that put a few hundred obligations by, and one more read when that group is opened. Only version 3 has catalogues.
`TestASmallGroupKeepsLittleInMemory` printed `take 1994 bytes`.
