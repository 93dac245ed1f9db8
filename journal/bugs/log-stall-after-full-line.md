# log-stall-after-full-line: the log can crawl for minutes after an authority's thin line has been full

**This bug is open. It delays settlement, and loses nothing.**

## How it showed

Cycles last a second. An authority on 5 Mbit/s has its line filled for over a minute, while its wiped worker is rebuilt. Two other authorities are then killed.
In three runs of five, no cycle settled for as long as the test waited, which was one or two minutes. The rebuilding had ended within the first 35 s.

The write-ahead logs of the first two show four or five rounds, and no block, in two minutes. The thin authority got each proposal, but only after it had prevoted nil. So what was sent to it seems to have waited in a queue for many seconds.

## Cause

It is not known. The two runs in which traffic was counted both passed.

- The standby does not add to that line. In the run whose counts were kept, it fetched at the same rate as its worker, as it does when it takes the blobs from there.
- A stall alone does not fill the line. With a third authority down for 36 s, the thin one received 156 kB/s of the 625 that it could, and the log went on as soon as the third was back.
- In the third stall, 45 s after the rebuilding, four connections to the thin authority each carried about 82 kB/s, and four had about 190 kB waiting in the relay that stands for the line.
  That is only half of what the line should carry, so the relay is a suspect too.
- Votes for overdue cuts and the repair of votes are sent ten times a second, however long the queue is. They may keep a queue from draining, but that has not been shown.

## Cures that failed

[Sending fewer copies of a proposal](log-repair-fills-line.md) was right in itself, but two of the three stalls came after it.

## Tests

`TestCyclesSettleOnceAThinLineIsNoLongerFull` (test/faults) has the steps of those runs, up to the stall. When the bug shows, it prints `no cycle settled for a minute`.
