# byzantine-haste: two lying authorities could make one block take 90 s

## How it showed

The attempt to break an earlier fix found it. They vote for no block as each round begins, while two honest nodes are 2 s away.

## Cause

Their votes begin the wait for prevotes at once, and that [grows slowly](log-lone-lock-doubles-the-wait.md), so the near nodes gave up round after round.

## Fix

The wait learns how late each node's prevotes have come at this height (consensus/patience.go). It is lengthened only while live nodes that were late could still give the proposal its quorum, and by 15 s in all at one height. No vote or message changes.

These are the seconds for one block, with seven nodes on a fake clock:

| delay each way | 0.3 s | 1 s | 2 s |
| --- | --- | --- | --- |
| before | 10.6 | 41 | 90 |
| learning from rounds whose block got its quorum late | 4.9 | 14 | 58 |
| from any prevote that came after a wait for prevotes | 4.9 | 14 to 16 | 24 to 58 |
| from rounds that failed without that wait too (chosen) | 3.0 | 6.5 | 20 |

The first two learnt too late, because distant nodes skip most short rounds.

## Cost

Liars who are late and then silent can spend those 15 s, though no faster than the height has already lasted. In 150 random Byzantine schedules, the median of those over a second went from 4.8 to 5.3 s, and the worst from 49 to 48 s. Each height learns afresh.

## Tests

`TestByzantineHasteCannotShutOutDistantNodesForACycle` now allows 30 s where it allowed 150. `TestNodesThatAreLateAndThenSilentCostAHeightOnlySoMuch`.
