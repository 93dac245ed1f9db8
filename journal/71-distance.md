# 71: distance

## The problem

Finality needs ten one-way delays, and under load it took nearly fourteen: 1,030 ms at a round trip of 150. Without distance, acknowledgements waited 70 ms for nothing but pacing.

## Holds

The log is kept free for a cut and for its receipts. Those holds ended after 100 to 150 ms, which is before the receipts come. They now grow with the round trip to the furthest quorum
([72](72-slow-nodes.md) says how that is measured). The least of 32 trips counts, so a busy host is not taken for a distant one.

A longer hold was not enough. It began when the council had netted, and by then the next block was under way. So the log now holds itself as it orders the cut.
Rows that just miss the cut wait for the receipts' block, and are acknowledged after eleven delays. That is the price, and it shows in a p99 only when cycles are seconds long.

## Shares to all

If every authority hears the availability shares, the next proposer has the certificate one delay sooner. That is 42 messages for a batch in place of 6, so it is done only from a round trip of 10 ms.
49ec826 counts such shares and does nothing with them, and the origin still forwards the certificate.

## Pacing

Batches alone begin a block after twice what a block has lately taken, without its time on the way, and between 15 and 40 ms. A shard's batches leave at three quarters of that.

## Syncs

All three syncs of a block stay. Those of the two votes keep a node from voting twice and from losing a lock. That of the block stands behind the rule that a node signs only what its disk holds.
The write-ahead log has the block by then, but not the votes that decided it, and 49ec826 must be able to open the folder. This is reasoned, and was not built.

## The Byzantine stall

The [lone lock](bugs/log-lone-lock-doubles-the-wait.md)'s schedules reach 53 s, but they lose proposals between honest nodes for up to 15 rounds. Its case of 90 s has 2 s each way. Neither is a timely network, and neither has changed.
`TestByzantineSchedulesOnATimelyNetworkEndInSeconds` plays the same adversary at a round trip of 30 ms with nothing lost, and with a Byzantine first proposer. Of 90 schedules on a fake clock, the median took 0.17 s and the worst 0.85.

The guess was that a node should send its lock's prevotes at once, before a repair does. That is commit c60484a4. The median and the four worst were the same with it, so it was removed. No bound is proved.

## Figures

These are from `bench/distance.sh` on 32 cores, with 6 or 7 cycles of 2 s, in milliseconds. Every record passed `check`.
By a mistake, the build that was measured never started the tempo's clock, so its batches were not paced at all. It shows the most that pacing can gain, and its price.

| 40,000 a cycle | before | after |
| --- | --- | --- |
| no distance, three runs: acknowledgement median; p99 | 70–78; 141–165 | 32–35; 95–110 |
| the same: worst finality; an authority's µs an obligation | 46–51; 41–45 | 41–52; 58–62 |
| round trip of 30, one run beside the next: worst finality; acknowledgement p99 | 225; 300 (49ec826) | 224; 285 |
| round trip of 150, one run: the same | 1,030; 1,400 (49ec826) | 836; 1,549 |
| a margin storm at 30, one run: worst finality | 630 (49ec826) | 290 |

Each change alone was measured by turning it off, with 600 obligations a cycle at a round trip of 150. Eleven clusters ran at once, which filled the host, so trust only the differences within a run.

| three runs | median finality | acknowledgement median |
| --- | --- | --- |
| all changes | 1,057, 1,051, 970 | 935, 955, 823 |
| without the longer holds | 1,218, 1,206, 1,053 | 876, 849, 805 |
| without shares to all | 1,144, 1,045, 971 | 1,045, 1,028, 937 |

At a round trip of 30 the holds showed no gain above the noise, and shares to all saved 11 to 21 ms.

## The attempt to break it

[72](72-slow-nodes.md#the-attempt-to-break-it) has the findings. The p99 of 1,549 ms at a round trip of 150 is only partly explained.
A model of the ideal schedule, with cycles of 2 s and no time for work, gives 1,030 ms from the holds alone, so 800 is out of reach with these holds and such cycles.
The guess for the rest was the SDK's limit of four small calls. In that model, with steady arrivals, it added only 50 ms.
