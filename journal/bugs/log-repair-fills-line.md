# log-repair-fills-line: copies of a proposal made a short queue on a thin line longer

## How it showed

By reading, in the search for the cause of [a stall](log-stall-after-full-line.md), and then by the experiment below. This fix did not end that stall.

## Cause

While a proposal is queued on a peer's line, each status of that peer says that it lacks the block. Every other node answered each status with a further copy, ten a second, up to a megabyte a second.
So on a line of less than that, a short queue made a longer one.

## Fix

The first copy in a round goes as before. The next waits 0.2 s, and up to 2 s more by the block's size, and that pause doubles four times. Votes are sent again as often as before.

## Tests

consensus: `TestAPeerWhoseLineIsFullIsNotSentABlockOverAndOver` printed `in 5 s it was sent 50 copies`.

An experiment gave five of seven nodes 1.25 Mbit/s on each link, and put a queue of 2 s before one of them. These are the bytes of proposals that it was sent for the next three entries, and the time that those took, in one run of each.

| entry | before | after |
| --- | --- | --- |
| 15 kB | 1.2 MB, 6.2 s | 0.2 MB, 3.5 s |
| 40 kB | 3.1 MB, 15.4 s | 0.7 MB, 8.8 s |
| 100 kB | 4.9 MB, 40.4 s | 3.1 MB, 29.8 s |

So such a line is still slow with the longer blocks, for every peer sends one copy in each round.

## Cost

If a copy is lost with its link, the next comes later. No format changed.

## The attempt to break it

A second reader saw the test fail without the pause. It runs on a false clock, so it cannot lose a race. The rest was by reading, and found nothing.

- The count of copies goes by the sender's own height and round, so a hostile peer cannot reset it with its statuses.
- A peer that restarts in the middle of a round may wait up to 37 s for a further copy. It does not hold the log up for so long: it prevotes nil when its wait ends, and the next round begins a new count. If the block is decided, it fetches it.
