# log-stall-after-full-line: the log crawled for minutes after an authority's thin line had been full

## How it showed

Cycles last a second. An authority on 5 Mbit/s has its line filled for over a minute, while its wiped worker is rebuilt. Two other authorities are then killed.
In three runs of five, no cycle settled for as long as the test waited, which was one or two minutes. The write-ahead logs of the first two show four or five rounds, and no block, in two minutes.

## Cause

On the full line, the authority's state machine fell behind its own log. Its inboxes then offered receipts that the log had already ordered. The pool drops an entry when a block with it is decided, and remembers that for only a second, so these stayed.
No peer takes a receipt that is old, and only a block of this authority's own would have cleared them. It kept forwarding them, and its proposals grew until none arrived in time.

So it was the line *from* the authority that was full, and its votes waited there. In a counted stall its proposals had reached 135 kB, and it tried to send about 400 kB of such entries each second, counted over all six peers.
The votes for overdue cuts came to a further 240 kB. Those have a bound, of 32 cuts.

No traffic from the authority was counted in the first three stalls. That they had this cause is an inference from the same steps and the same signs.

## Fix

When a state machine has taken an entry, the pool drops any with its key. When an inbox is told that a number has been taken, it withdraws what it had offered for that number, which covers a restored checkpoint.

## Tests

- replica: `TestAnEntryLeavesThePoolOnceTheStateMachineHasTakenIt` printed `after block 3, with instruction 2, the second instruction waits in the pool: true`.
- replica: `TestAnEntryLeavesThePoolOnceACheckpointHasPassedIt` printed `with 3 of 3 instructions taken, one waits in the pool: true`.
- test/faults: `TestCyclesSettleOnceAThinLineIsNoLongerFull` is the first case. It shows the bug only when the state machine happens to fall far enough behind, and passed two more runs without the fix.
  With the fix it passed all of seven runs, on a host with several times more work than cores.

To take the chance out of it, the same steps were run with a throwaway build that held the authority's state machine 14 blocks behind its log during the rebuild. There was one run of each, with the first half of the fix.

| build | after the two authorities were killed |
| --- | --- |
| without the fix | one block, and no cycle, in a minute |
| with it | a cycle settled within about 3 s |
| with it, and the state machine also stopped for 45 s | a cycle settled within about 3 s |

## Cost

One look into the pool for each entry that had an effect. No format changed.

## Cures that failed

[Sending fewer copies of a proposal](log-repair-fills-line.md) was right in itself, but two of the three stalls came after it.

## The attempt to break it

By test, a second reader found that the first half of the fix missed a state machine that skips blocks by restoring a checkpoint. Up to 64 entries of each stream then stayed in the pool. That is the second half.

The rest was by reading, and found nothing.

- An entry that is ordered early, forged, postponed or ignored is not counted as taken, so a Byzantine proposer cannot have a needed one withdrawn. The first test has the early case.
- If only some rows of a members' entry are taken, the rest are submitted again, as they were before.
- The state machines do not know of the pool. The pool's lock is taken last, as it is when an entry is offered.
- A vote for a cut that a lagging clock repeats, or closing balances that the council ignored, can still wait for the node's next block. The first are under 400 bytes each, and of the second a ledger has at most four in a cycle.

A third reader tried both halves, and found no needed entry that is dropped for good.
By test, each of the two replica tests fails without its half, and the second also fails if an inbox withdraws a number that is not yet taken. Their log decides nothing, so they cannot lose a race. They pass under the race detector.
The rest was by reading.

- Every state machine marks each entry that it passes over. Apart from members' rows and ballots, a key names a claim that can have its effect only once, so a shard that lags cannot withdraw what the council still needs.
- A withdrawal leaves no mark that would keep the key out. Batches, rows, ballots, readings and votes of the clock are all submitted until their effect shows, and an inbox offers again when its stream stands still.
- An inbox's key holds the stream and the number, and no epoch. A checkpoint, however old, withdraws only numbers that it has taken.
- An inbox's lock comes before the pool's, and the pool calls nothing while it holds its own.
- A worker withdraws nothing from its node's pool, and a checkpoint withdraws only what the inbox itself still holds. What stays goes with the node's next block, as it did before.
