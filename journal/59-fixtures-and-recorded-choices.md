# Fixtures, the rolling test, and recorded choices

## The problem

Version 1 must stay byte for byte what 49ec826 is, and nothing showed that it did. And an audit ran netting's search again, so every search
that a network had ever used would have had to stay in the program for good.

## Fixtures

The writers are tests that `test/upgrade/freeze` adds to a copy of the release's source. A writer in today's tree would have used today's SDK and
genesis, and so proved less. There are two kinds:

- One real network, with workers, two handovers, a missed deadline and archived days. It is killed while TitleNet holds a lock. Its nodes are the release's with a clock that
  can be moved, since only running time archives a day. Today's nodes open it with `clock_offset` set to the moment of the kill, so the date does not matter.
- Stories, for what a cluster reaches slowly: three random mixes of every kind of row, the deep search, a spent budget, and a peeled book. That book needs 262,145
  obligations. As a venue's trades of 16 parts it takes under a megabyte, where signed rows would take 39.

Both archives come to 3 MB. zstd's long window finds what the 15 folders have in common.

The quick test starts no node. It runs the state machines on the exports, over a real archive, and makes each checkpoint file again. It takes a second.

**A wrong guess:** that a story's last snapshot and its audit were enough. Of three planted changes, one passed: a different count of steps in the peel, which is only in a
committed cycle's record. The stories' hashes now cover all records too.

Not covered: a book of over 4 million obligations, the member rule in a large book, a pruned log, and a halt or a repair on real nodes.

## The rolling test

It plays a workload on nodes built from the repository's history. A cycle counts as missed if the ledgers' agreed time of finality is not before the next cut-off. With
cycles of 4 s the slowest of nine took 0.5 to 0.6 s in three runs.

The last authority on the old program holds the switch up. That lets the test cut ReserveLedger off and wait for a lock first, with no race.

**What failed:** two members outside the workload first had funds, and their legs broke the check of the record, which counts legs. They now own no bonds, so each of their
trades settles only beside its opposite, and the whole check applies.

## Recorded choices

| option | why not |
| --- | --- |
| Order each choice as a log entry | One more round of consensus between the cut-off and finality (reasoned) |
| Recover it from the proposal's outcomes | An aborted attempt has only their hash |
| Record it as a blob | One more sync, and every user of an audit log needs a store of blobs (reasoned) |
| One audit record of any length | A record must fit a volume, and ten million exclusions would stop the council (reasoned) |
| **At the end of the block's audit record, with pieces of 1 MiB ahead of it if it is long** | chosen |

A choice is made by the state machine, so it is the same at every replica, and it is encoded only after the instructions have gone out. A record without one has version 1's bytes.
The council may hold no callback, so the `Chooser` is an argument of the job.

The legs are not recorded. The audit adds them up, and the proposal's digest ties them to what the ledgers locked. Steps, spenders and the bound on value are recorded, because
the council stores them, and cannot be checked without the search. So false spenders could excuse an unfair choice. The report names them.

Trying every pair for an exchange is quadratic in a dealer's account. Among obligations with the same parties or security in common, the places that a claimant can take are a box
of cash, quantity and position, so a k-d tree finds them. It agreed with trying every pair on 40,000 random books, and accepted netting's own choice on 40,000 more.
Exchanges by age are not promised after an urgent one, so a fit now says whether urgent obligations moved anything.

The check is no faster than today's search. One run on four cores, with every account funded to 90% and a tenth carried:

| obligations | members | excluded | choice | search | check |
| --- | --- | --- | --- | --- | --- |
| 40,000 | 600 | 15,670 | 99 kB | 70 ms | 62 ms |
| 40,000 | 3 | 2,121 | 14 kB | 6 ms | 47 ms |
| 1,000,000 | 600 | 117,550 | 764 kB | 1.6 s | 1.7 s |
| 1,000,000 | 3 | 30,270 | 158 kB | 46 ms | 2.0 s |

It uses maps on one core, so it adds about 2 µs an obligation to the audit's last step. That will matter at tens of millions a cycle.

## The attempt to break it

**Found:** one urgent mark anywhere in a book, even on an excluded obligation, excused every exchange by age, and the report said nothing. The excuse now needs an urgent obligation
that is kept, or whose party spent its steps. The audit looks for the exchanges anyway, and lists each cycle that needed the excuse. Spenders and a mended fit were listed already.
None of the three can be refuted without the search, so a quorum that claims them still passes, in plain sight.

**No honest choice failed.** About 19,000 books of up to 7,500 obligations were tried, which mixed hostile patterns, urgent marks, carried rows and a tiny budget of waits. A ninth had spenders, and three tenths were reordered.
So were 154 books of 255,000 to 405,000 under the real limits. An attempt with no balance check excludes nothing, so it has nothing to record. Restarts, state sync and a head that is signed between two pieces were only read.

**The cost:** encoding and hashing a choice took 0.4 ms for 15,670 exclusions and 3 ms for 117,550 (best of 30, into memory). That comes after the locks have gone out, and before the job that works out the outcomes. So it delays finality only if that job outlasts the locks.

**The rolling test** does all that was asked, and passed twice beside three busy cores. Both times version 2 began with cycle 14, some six cycles before the load ends. On a host so slow that the load ended first,
it would pass with no bonds locked, and only its log would say so. The fixtures have every kind of row. By reading, nothing in them goes by the date: nodes' clocks are shifted, and files' times are compared only with the host's.
