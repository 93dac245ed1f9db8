# Where the milliseconds went

The number that matters most is p99 time to finality with members short. [docs/PERFORMANCE.md](runs/performance-of-version-1.md)
has the results. This is how they came about.

Unless it says otherwise, a figure is from a quiet 32-core AMD EPYC virtual machine with all 15 processes and real syncs,
40,000 obligations every 2 s and 3% short. The trials had 8 to 14 cycles, and **most were single runs**. Two runs of the
same code could differ by 10 ms, so only the larger differences mean much.

## The trace

`bench/trace.py` gives the moment at which a quorum had taken each step. These are medians, in ms after the cut-off.

| step | baseline's design | with the survey | floor in the starting design |
| --- | --- | --- | --- |
| five clocks have spoken | 0.6 | 0.8 | |
| the cut is ordered | 14.5 | 14.5 | 19 a round |
| netted, and the lock is signed | 21.6 | 26.2 | 0.6 to net, 0.3 to hash |
| TitleNet has ordered it | 30.9 | 36.2 | |
| and locked, or refused | 32.7 | 38.7 | 0.25 to check five signatures |
| the council has ordered both receipts | 44.5 | 53.4 | |
| a second attempt, as far as its receipts | 83.9 | | |
| the certificate is signed | 85.8 | 55.8 | |
| both ledgers have ordered it | 96.8 | 64.0 | |
| members have heard both | 103.2 | 70.3 | |

So the second attempt was a third of the time. Of the rest, two thirds were four rounds of ordering, and netting was ten
times its floor, because choosing what to leave out is the real work, and not the adding up.

## Trade-off 1: ask before the cut-off, or learn from a refused lock

| three runs each, 12 cycles, in turn | attempts | median, ms | worst, ms |
| --- | --- | --- | --- |
| learn from a refused lock (`baseline`) | 2 | 112, 110, 103 | 169, 131, 120 |
| **ask on the eve** (6a1eb47) | 1 | 74, 70, 75 | 84, 81, 93 |

Asking also holds far less: no cover is locked when the first attempt commits. Cover is five times the net debits (see below).

The loser is the first design on main, and 6a1eb47 replaced it. A cycle that had no eve, as after an outage, still takes that path.

The figures of the eve can be stale. A withdrawal then costs an attempt, as before. A *deposit* is the trap: the lock
succeeds, and an obligation that should have settled is left out. So the council remembers which accounts held the fit back,
and aborts if the receipts show more in any. Our generator makes its deposits in the middle of a cycle, so its days
hardly show this. A market that funds in the last 100 ms would take two attempts in most cycles.

Two other ways were thought through, and built only for [journal 45](45-late-funding.md):

- **Ask at the cut-off**, by sending the cut to the ledgers too, and wait for the answer. No figure is then stale, for one more
  ledger round in every cycle. It would win if helpful deposits came in the last 100 ms of most cycles.
- **Have ledgers report every change at once.** The stale window would be a third as long, but receipts would no longer
  pair with instructions, and every deposit would cost a block of the council.

**A wrong turn.** Each clock chose its eve from how long recent surveys had taken since *it* spoke. But an eve needs five
clocks, so the earliest counted its wait for the fifth, and doubled its lead each cycle. After 20 cycles, four authorities were a
second early. Trials of 12 cycles never showed it. Surveys are now timed from the log (1e53b2a).

## Trade-off 2: cover from the first attempt, or from the second

Three runs each, in turn, of 8 cycles. The first two pairs came straight after 20 GB had been deleted, and the disk was
slow. "Held" is cash under lock multiplied by time, in million-seconds a cycle.

| | from the first (6e6f585) | **from the second** (9231cf4 removes the other) |
| --- | --- | --- |
| ordinary day: median finality, ms | 56, 55, 60 | 51, 78, 47 |
| worst | 230, 66, 125 | 54, 144, 52 |
| most cash locked, millions | 1,580 | 303 |
| held | 51, 30, 36 | 4.2, 5.8, 3.5 |
| margin storm: attempts | 1.89 | 2.78 |
| median finality, ms | 152, 95, 96 | 131, 126, 116 |
| worst | 926, 359, 131 | 491, 322, 137 |
| held | 173, 82, 56 | 90, 67, 51 |
| events refused, of 65,236 | 2,575, 2,469, 2,356 | 2,130, 2,191, 2,211 |

Cover from the first saves an attempt in a storm, about 20 ms. But it holds eight times as much on every ordinary day, and
even in the storm it refuses 7 to 21% more events. Finality matters *because* locks stand in the way of margin calls, so
that is the wrong bargain.

## The four rounds

With the data on a RAM disk the median fell from about 75 ms to 48. So half of a round was syncs: five in a row.

- The log's WAL was appended to, which costs three times an overwrite. It now holds one height and is overwritten (2611ff8).
- The proposer synced before it proposed. Safety does not rest on proposals, so that is left to its own prevote.
- A precommit synced the WAL and then the signer's file. The vote now goes in the WAL, and one sync saves both (bcc5d88).

A review found two ways in which these could lose a lock after a power cut. Both are fixed, and are in
[13-changed-tests.md](runs/13-changed-tests.md). The block itself is still synced before anything is signed. Skipping that would
be safe for consensus, and save one sync more, but "on five disks" is a promise.

**A busy log makes a cut wait**, for the block that is under way. Worse, the cash receipt came 3 ms before the bonds receipt,
began a block, and so made the other wait for a whole one. An authority now begins no block just before a cut, or until it has
both receipts (a9b6908). The cut goes last in its block, so no obligation is put off to the next cycle by this.

| | held | not held |
| --- | --- | --- |
| median / worst finality, ms | 48 / 56 | 51 / 62 |
| the same with a 30 ms round trip | 217 / 219 | 284 / 310 |
| acknowledgement p99 with that round trip | 251 | 208 |

**Rounds that we kept.** The cut could be ordered early, with later acknowledgements held until the cut-off. That only moves
the clock. The verdict could be signed on sight of both receipts with no round, if deadlines were given up; but then a ledger
that signs two receipts could split the authorities for ever. And a ledger must order its certificate, or its replicas would
differ on which withdrawals came before it.

## Sharing one machine

Seven authorities each took 32 cores to be their own, and in the burst before a cut-off left none for the logs.

| threads a node | 32 | 8 | 4 |
| --- | --- | --- | --- |
| median / worst finality, ms, before the changes to the log | 78 / 89 | 74 / 84 | 62 / 75 |

A local cluster now gives each node a seventh of the machine. A higher `GOGC` gained nothing that we could tell from noise, for
twice the memory.

The first run on a fresh virtual machine was always 20 ms slower at netting, which we first took for a flaw in the hold. It is
page faults: 600 to 1,200 in each netting, at up to 20 µs each on memory that the host has not yet backed. Go had returned
those pages between cycles. With `GODEBUG=madvdontneed=0`, which local clusters now set, they stop once the heap has grown,
after six cycles. So that those six do not pay, a node touches its heap at start (c4a84ab). We did not time that step alone.
Keeping netting's tables from cycle to cycle would need neither, and is not done.

## The slowest cycles

The first whole day had a median of 64.5 ms, and a p99 of 270. Twenty-three of its 24 slowest cycles fell between cycles
217 and 284, with every round slow. That is when all seven authorities merge 64 volumes of their index, 400 MB each, at the
same moment. Checkpoints also tend to fall due in the burst before a cut-off. Merges now go at 16 MB/s unless they fall behind,
and a checkpoint waits for the middle of the cycle (a51fd8e). The next whole day, with the eve's fix too and on another machine (a
Xeon), had a median of 50.6 ms and a p99 of 65.8. We changed three things and the machine, so we cannot say how much each did; the
host's disk may also have been busy the first time.

## Processor time

Checking signatures is 43% of an authority's work at 20,000 obligations a second, and 63% at 60,000. The rest is mostly paid by
the batch or by the block. So what counts is how many rows members send in one call, which is the replay's choice.

| the replay gathers rows for | 4 ms | 8 ms | 12 ms (chosen) |
| --- | --- | --- | --- |
| µs an obligation at 20,000 a second | 91 | 71 | 61 |
| acknowledgement p50 / p99, ms | 23 / 44 | 26 / 45 | 32 / 58 |
| µs an obligation at 60,000 a second | 48 | 42 | 38 |

The last row also has other differences: the 4 ms figure is from before the changes to the log, and the 12 ms one checks
1,024 rows at a time and not 256. Waits are counted from when a row was due, so the gathering is in them. Members who send one
row at a time cost far more: an authority then checks their signatures singly, though its six peers still check whole batches.
