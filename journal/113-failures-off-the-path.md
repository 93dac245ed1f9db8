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
