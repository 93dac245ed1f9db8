# 145. From the cut to the netted book, after a rush

## The problem

On 15 hosts, the slower authorities fell behind in a rush, and the repair at the cut took 0.2 to 0.3 s ([144](144-the-record-day-in-full.md)).
Their logs and profiles showed that the hosts were a quarter idle meanwhile. The tally and the mends take turns, and each used only three cores.

- A mend began 0.5 to 1 s after its mark, and the tally was complete 0.1 s after the cut. A collector's chunks doubled up to 65,536 rows, so half a second of a rush waited in the shards.
- A shard keeps about as many rows in memory, and a collector could queue as many. So after any pause the rows were read again from their batches, which took 0.5 s of a core in a rush.
- The tally stored 32,768 rows on one core, and then posted their deliveries on all.
- Half of a mend was the lists of failures and of legs. A sixth was one core looking at every touched account's queue.

**No change here alters a choice, a step or a digest.** The digest, the steps and the recorded choice were equal before and after in three books of 30 million.

## How we measured

`BenchmarkCutToFinality` takes five minutes, most of them to fund its ledgers. Its market also unties knots for a third of each mend, which the hosts' profiles did not show.
So we used a throwaway test with a council alone: the shape `close` at 30 million, seed 14501, beside three copies of its 860,000 failures as the carried trades.
It had fixed marks at 20, 22.1, 24.3, 26.6, 28.1 and 29.3 million rows. The first and third were drafts. The plain cycle left 50,000 rows for the cut.

These are three alternating pairs, on six cores of a host whose load was near 90. Times are in ms, with processor time in brackets.

| | 595e46c8 | after |
| --- | --- | --- |
| tallying the last ten million | 1,783, 1,606, 1,563 (4,575 to 5,159) | 784, 764, 843 (3,756 to 4,080) |
| the four mends | 1,331, 1,229, 1,165 (3,777 to 4,189) | 817, 871, 951 (3,091 to 3,553) |
| from the cut to the proposal, with 700,000 late rows | 276, 252, 254 (884 to 994) | 171, 172, 191 (699 to 784) |
| the same in a plain cycle | 153, 154, 166 (577 to 607) | 114, 116, 131 (438 to 504) |

`BenchmarkCutToFinality/30M` ran once on each, on those cores. **Both its targets are missed.** The later run had other work on the ledgers, and a load of 110 in place of 50, under which its drafts took up to a quarter longer.

| path, ms | 595e46c8 | after | target |
| --- | --- | --- | --- |
| 120,000 late rows | 237 | 233 | 190 |
| a rush | 486 | 391 | 240 |

## Each change

These are single runs, in ms. The mend is that of 2.3 million rows, and the cut that after the rush.

| change | before | after | verdict |
| --- | --- | --- | --- |
| The cores pick out the touched accounts that may wake a waiter, or allow an exchange | 49 in the mend | 16 | Kept. |
| Each section sorts its own late accounts, and the lists are searched item by item | 64 in the mend | 33 | Kept. |
| The test for a knot walks its funds beside its accounts | 15 in the mend | 5 | Kept. |
| `widen` follows 64 chains in step | 10 in the mend | 6 | Kept. |
| Unchanged failures are copied in runs | 40 in the mend | 34 | Kept. It is bound by memory: 96 MB are copied. |
| The repair's bitmap of failures, and its count of the unblamed, serve the proposal | 20 at the cut | 2 | Kept. |
| The tree passes quickly over what is carried once more | 41 at the cut | 38 | Kept, though that is within the noise. |
| `eachEntry` reads rows and slots in short passes | 50 in the mend | 50 | No gain was seen, and 15 to 13 at the cut. Its visits are on one core. |
| Lanes get copies of their rows, and one core writes the chains | 391 for 2.3 million rows | 489 | **No.** It saved the lanes' cache misses, and put as many on the one core. It is in the history. |
| Padding each asset to 128 bytes | 133 | 148 | No. We had guessed at false sharing. |
| Lanes post in a goroutine that outlives `Add` | 256 | 133 | No. The core may start no goroutine of its own. |
| One call stores a batch while the lanes post the one before | 256 | 156 | Kept. |
| Mandates' accounts are read 64 rows ahead | 193 and 211 ns a row | 139 and 188 | Kept. These are of `BenchmarkMandates/within`. |

Two changes can only be seen on hosts, and **neither was measured alone.**

- A shard in the council's process gives all that it has, once that is 1,024 rows. Two million rows may be queued, which is 64 MB.
- An authority collects its garbage 1 s before the cut-off of a book of over four million. A rush made a collection every 2 to 3 s, of 0.4 processor seconds, and one had fallen on a cut.
  In a plain cycle the heap is at its peak then, so the cut's 100 MB could be fresh pages. On one host the collection took 125 ms, and two profiles after that cut had none.

## On 15 hosts

Each is one run with three cycles of 30 million, and with clocks in step. The second has other work on intake and the log, and lacks the last two kept rows of the table. Times are in ms after the cut-off, at the median host.

| | 7cff1bcd: ordered | tallied | netted | 97a98503: ordered | tallied | netted |
| --- | --- | --- | --- | --- | --- | --- |
| a new issue | 67 | 85 | 186 | 67 | 82 | 172 |
| a rush | 77 | 306 | 656 | 187 | 312 | 558 |
| a rush with faults | 75 | 127 | 332 | 87 | 378 | 559 |

In the first rush the slowest host was tallied at 4.7 s before, and at 2.0 s after. That host attested the cut 100 ms late in the second run, and may have been the proposer. We could not rule out that the collection delayed it.
With faults the median was **worse**. We did not find why, though the log made only five blocks a second.

## What is left

- **A rush still leaves over a million rows for the cut.** Mends of two million took 0.3 to 1.3 s beside intake, so the fifth host was never ready for a last one.
- The tally does not go on beside a mend. Both change the same accounts, so only the mandates could be judged meanwhile.
- A strained host still calls for a stage. Without the one in mid-rush, the lock would carry about twice the legs. That trade was not measured.
- Copying the failures and hashing their tree take half of a plain cut. Only a list that is made after the proposal would remove the first.
- The worst books of [140](140-a-fixed-most-for-every-stage.md) were not worked on. At 4.2 million, on six cores at a load of 120, an attempt takes 18 to 19 s with no funds, 19 to 23 s with cash at half of need, and 26 to 30 s if those are urgent.
  With no funds, 595e46c8 took 17 to 18 s, and 33 to 36 processor seconds beside 36 to 40 now. That is one pair, so we cannot say whether the difference is real.

## A run that failed

`test/independent -drafts -faults basic -duration 50s -seed 14502` gave up waiting for recovery, on those six cores. No answer was wrong, but its cycles of 1 s took 1.5 s each, so the backlog only grew.
With only the first fault, both this code and 595e46c8 fell behind alike: by 18 s at cycle 24, and by 26 s at cycle 25. The cores were all busy. Those two runs were stopped, and not judged.
