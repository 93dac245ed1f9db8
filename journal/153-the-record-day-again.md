# 153. The close of a record day, again

## The question

[144](144-the-record-day-in-full.md) missed its targets, on hosts whose clocks had drifted apart by up to 0.2 s. How much of the miss was that drift?
And do the changes since then make six cycles of 30 million final within 0.5 s, and acknowledge 99 in 100 rows of a rush within 0.5 s?

One machine cannot say, for the reason that 144 gives. The smallest cluster that answers is the target's own: 15 hosts of 8 cores, and four drivers.

## The clocks

Nothing kept the hosts' clocks together in 144. They drift apart by up to 68 parts in a million, which is 4 ms a minute, and its full run came after an hour of short ones.
A cut is ordered when the fifth authority's clock reaches the cut-off, and a driver reads finality by its own. So **144's figures include up to 0.2 s that were not the service's,** and the slow cycles that it could not explain.
This time every host ran chrony against the first driver. Its corrections were 6 ms at most in the full run. All else was as in 144, and all hosts had IFMA. They were other hosts than then, so only the runs below compare with one another.

## Two short runs

Each was made once, on the same hosts, with seed 15301 and three cycles of 30 million in 120 s. The faults were those of the full run. Both records kept all seven promises. Times are in ms.

| | 7cff1bcd | 97a98503 |
| --- | --- | --- |
| what it adds to 144 | checkpoints wait until 8 s after a cut-off | most of [145](145-a-quicker-close.md), [146](146-from-the-netted-cycle-to-finality.md) and [147](147-acknowledgements-in-the-rush.md) |
| finality with a new issue | 484 | 382 |
| after a rush | 1,027 | 935 |
| after a rush with faults | 1,261 | 1,161 |
| acknowledgement p99 in the rush | 1,719 | 839 |
| in the rush with faults | 9,467 | 6,632 |
| finality of the four cycles that followed | 277 to 492 | 271 to 388 |

## The full run

This was 6f0eb9ec, with seed 15302, on the same hosts. Nodes logged at the debug level, and none was profiled. Six seconds before the last cut-off, an authority and a replica of each ledger were cut off and killed.
The disk that can lose power is too small for this run; 144 has the one in which the power was cut. Another authority was stopped for 180 ms in every 200, for 30 s.
The three were started 38 s after their death, and could reach the others 8 s later. The authority had caught up 29 s after its start, and the replicas 8.5 and 7.9 s after theirs.
The five authorities without faults peaked at 7.4 to 7.8 GB of memory, and had 12 GB on disk.

`korvane check --join --outside-faults` found all seven promises kept, over 180 million obligations, each cycle in one attempt. The history was not audited.
**The cycles without a rush and the return of the lost nodes met their targets. No rush did,** and the first and third were slower than in 144, though its clocks counted against it.

| cycle | legs, millions | finality, ms | in 144 | target | settled in it | acknowledgement p50 and p99 before the last 10 s, ms | in them | target for that p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plain | 2.95 | 427 | 603 | 500 | 96.9% | 274, 380 | 281, 374 | |
| plain | 2.98 | 477 | 688 | 500 | 97.0% | 276, 358 | 284, 386 | |
| a new issue | 1.98 | 395 | 677 | 500 | 95.2% | 263, 354 | 254, 330 | |
| first rush | 3.01 | **1,584** | 991 | 500 | 96.6% | 262, 369 | 836, **1,771** | 500 |
| second rush | 3.02 | **929** | 1,273 | 500 | 96.6% | 265, 382 | 445, **927** | 500 |
| third rush, with faults | 2.91 | **1,753** | 1,546 | 1,500 | 90.6% | 259, 353 | 2,143, **7,288** | 1,500 |

The four cycles that followed took 293 to 412 ms. This run alone has the last changes of 145 to 147, and it shows no gain from them.
With one run of each, and two like rushes that differ by 0.65 s, we cannot tell whether one of them did harm. Nor does it settle whether the forced collection of 145 delays a cut.

These times are from the nodes' logs, in ms after the cut-off.

| | plain | plain | new issue | first rush | second | third, with faults |
| --- | --- | --- | --- | --- | --- | --- |
| the cut is ordered, at the median authority | 79 | 76 | 67 | 297 | 90 | 89 |
| the book is tallied there | 90 | 93 | 70 | 545 | 158 | 349 |
| it is netted there | 212 | 247 | 198 | 979 | 428 | 623 |
| it is netted at the fifth authority | | | | 1,291 | 446 | 1,099 |
| TitleNet has ordered the lock | 263 | 322 | 256 | 1,374 | 528 | 1,209 |
| the council has ordered its receipt | 375 | 418 | 345 | 1,505 | 849 | 1,652 |
| TitleNet has applied the certificate | 412 | 462 | 380 | 1,569 | 913 | 1,736 |
| after finality: the council takes its next entry | 1,226 | 1,820 | 3,052 | 5,051 | 4,725 | 5,039 |

## The next bottleneck

1. **A rush leaves the slower hosts no room.** Over its ten seconds the seven were 67 to 89% busy with the same rows. In the first rush one also lost 16% of its time to its neighbours, and a third took 2 s for its last mend.
   With three hosts late, finality waited for one of them. A mend of three million rows took 0.65 to 2 s, and the tally stops meanwhile. So the last mend began over 2.5 s before the cut-off at most hosts, and left over two million rows for the cut.
   Either the tally must go on beside a mend, or a row must cost less, or the hosts need more than eight cores.
2. **A busy authority also holds up the log when it is the proposer.** That would explain the first rush's cut, ordered at 297 ms, and the second's receipt, ordered 270 ms after the lock where a plain cycle takes 80. The logs do not name proposers, so it is not shown.
3. **With two authorities faulty, every step needs the slowest of the other five.**
4. **The outcomes still hold the council for 3.4 to 3.9 s after a rush.** We had guessed that the checkpoints which waited were the cause, since they were a third of that time's profile, and put them off for six seconds more.
   **That gained nothing that we can see.** The rest of the profile was the outcomes' pages and the late rows' tally. No figure of the targets waits for this, but members' statuses do.

## A CI run that failed

It ran at 068bb926, beside other clusters, at a load of up to 340. Two tests fell behind their cycles, and [now run before the crowd](runs/13-changed-tests.md#a-backlog-amid-junk).
Every other stage passed, in 53 minutes. On a free host we then repeated the run of `test/independent` that [had failed](145-a-quicker-close.md#a-run-that-failed) on six busy cores, with the same seed. It broke no promise.
