# 113. Failures between the cut-off and finality

## The problem

Each failure was visited three times after the cut: to be blamed, to be hashed into the proposal's tree of outcomes, and to be recorded for the audit.
In the fourth cycle of `BenchmarkCutToFinality`, with 30 million rows and 3.66 million failures, a profile gave those 0.60, 0.45 and about 0.1 processor-seconds. The repair itself took 0.06.

## Options

| option | verdict |
| --- | --- |
| The proposal names a bitmap of exclusions, and five authorities attest the tree after the commit | Not built. 68e3ceba's SDK, commands and gateway verify a page against the proposal's `outcomes`, so every proof would fail in them. A handover's accumulator, a recovery and a restart would each need a second signed object for every cycle. |
| Keep the tree's hashes from before the cut, and hash changed pages only | Not built. A page names the next one, and the leaves have no fixed places, so one new page moves every subtree after it. |
| **List an open obligation only in its first cycle and when it ends, and work from two bitmaps** | Chosen. The old verifier already refuses an obligation of an earlier cycle that a page does not list, so proofs keep their format and their strength. |
| Blame after the certificate | Not built. The lock must ask about each blamed account, the rule for late cycles and the sweep read the blame, and so does the guard that puts back what a bug has left out. |
| **Blame as before, and remember each failure's seller's account** | Chosen. It changes no byte, so every version has it. |
| **Record only the position and the side of each exclusion** | Chosen. The audit always worked out the amount to check it. One check byte keeps its finding exact to the position. |

The commit still builds the tree from whole rulings, and asserts that it is the proposal's. The audit builds it a third way.

## Three more passes that we had not counted

- **Mends left the lists of legs to the cut.** After a rush, the cut corrected every account that 4.5 million rows had moved, and sorted the new ones on one core. That was 0.24 s of a proposal of 0.49. Each mend now corrects the lists, into the memory of the last.
- **A late or disturbed cycle** read every failure twice to choose whom to spare, and once more to see whether it owed time, all on one core. It now reads them on all cores into 16 bytes each, and only deals the places in order. What is spared is two bitmaps.
- Two scans for failures that lack nothing, of 88 MB each, now use all cores.

## What each change gains

`BenchmarkCutToFinality`, on four cores of a host whose load was between 30 and 450, in single runs. So trust the processor times, which come from profiles of the fourth cycle at 30 million.

| | before | after |
| --- | --- | --- |
| blame, processor-seconds | 0.60 | 0.26 |
| the tree, processor-seconds | 0.45 | 0.11 |
| recording the choice, ms | 59 | 29 |
| the path, ms | 452 | 240 |
| the path of a disturbed cycle at 3 million, ms | 302 | 108 |

With all of them and mends, two runs at 30 million took 306 and 258 ms, 398 and 271 with a rush of 4.5 million (2,337 before), and 569 and 429 in a disturbed cycle.
The targets of 190 and 240 ms are not met on four cores, and more were not tried. The benchmark lets every mend finish, and its mends took 2.9 and 3.3 s of the rush's 4.5.

We had guessed 25 ns for a failure's blame, and it takes 70. A new failure's row is a cache miss, and so is the level of each seller's account.
Keeping the last list of shortfalls would spare the accounts that have not moved, for 24 bytes more for each failure. It was not built, since a rush moves the accounts that have most of them.

## A day's trades that fall due

The 7.9 s of [entry 74](74-the-market-at-full-size.md) were with cycles of 500 ms, in which nothing can come before the cut. A tally draws what falls due half a second after the last commit, and the timetable drafts a large book early, so no new mechanism was needed.
`BenchmarkFallingDue` has 11.5 million fall due. These are two alternating runs of each, in ms.

| | before | after |
| --- | --- | --- |
| drawing and tallying them, before the cut | 3,303 and 3,356 | 2,851 and 2,889 |
| **from the cut to finality** | 328 and 269 | **82 and 87** |
| a later cycle, which tries 349,000 failures again | 33 and 29 | 19 and 22 |

Nearly all of what is left is the tree, which must list each one. On 15 processes and four cores, with cycles of 10 s, 960,000 were drafted ahead and final in 267 ms, and the record passed.
An earlier run of 600,000, with cycles of 6 s on a host whose load was 500, made no draft and took 2.4 s.

So a network needs cycles of about 15 s to have the draft in time. After an outage across midnight, the draw is still on the path.

**The slow cycles beside 35 million that wait are not explained.** We played 7.3 million on 15 processes and four busy cores. The cycles took 0.1 to 1.7 s with no trend, and 34 to 84 ms once intake had ended, with all 7.3 million waiting. We stopped it before its record was checked.
The council alone is not the cause: in `BenchmarkDates` a cycle took 10.5 ms beside 35 million, and 13.2 beside none.
