# 118 Silent nodes, and rushes

## A silent node

A pause took acknowledgement p99 from 0.7 to 2.6 s, and a site that was cut off to 4.6 s. The SDK waited three mean calls, and up to 1.35 s more near a cut-off. It then tried the node every 2 s with real rows.

| option | why it lost, or won |
| --- | --- |
| A shorter timeout | Under load every call would be sent twice. Reasoned. |
| Ask each node `GetInfo` ten times a second | A review built it: a site's partition fell from 3.9 to 2.1 s. It would be 42,000 calls a second from 600 clients. And `ready` takes 3 s to notice a partition, and 10 s to notice a lag. |
| Ask `GetInfo` only when a write is late | Built first. That call is [rationed](123-the-readers-share.md), and nearly stopped at a cut-off, so every node would have seemed silent just then. |
| **Ask `/healthz` when a write is late, and have each response say if its node is out of step** | Chosen. A calm client asks nothing. |

A node is out of step if it hears no quorum, or trails its peers by a second. After a pause or a cut it stays so until it is within 200 ms of them. It refuses `only_if_prompt` meanwhile, which also helps 68e3ceba's SDK.
The SDK gives up early only while at most two authorities look away. Beyond that the fault is its own, or everybody's, and copies would add to it.

The first build sent a paused site's rows from one of its authorities to the other, since the order had been fixed when the call began. The SDK now asks them all once it has found one away.

These are `bench/waits.py` at 20,000 rows a second and 30 ms, with one client. That kept the four cores of all 15 processes about two thirds busy, on a host that others loaded. Each column is one run, whose record passed its check.

| acknowledgement p99, ms: at the fault, while down, on return | before | first build | final |
| --- | --- | --- | --- |
| calm | 421 | 353 | 561 |
| kill the proposer | | 529, 398, 392 | |
| pause it | 1,769, 2,093, 473 | 994, 393, 568 | 1,258, 468, 430 |
| cut it off | | 767, 707, 438 | |
| kill a site | | 600, 503, 577 | |
| pause a site | 2,218, 1,985, 808 | 1,519, 855, 416 | 1,243, 551, 778 |
| cut off a site | 1,823, 794, 758 | 963, 657, 590 | 503, 1,120, 1,107 |
| worst finality, and the calm cycles' | 690, 347 | 581, 309 | 773, 472 |

Other runs failed while the host's load was 500 to 650, and say little. In one of the final build a backlog of 30 s built up from the killing of a site on, and its record passed.
In one of the earlier build nothing settled for 93 s. Its logs were not kept, so we do not know that starvation was the cause.
With 200 clients both builds had a calm p99 of 2 to 10 s there. We suspect the ration of handshakes, and have no figure for many clients.

## A rush

On [15 hosts](109-where-the-time-goes.md) the rate rose fourteenfold, and calls waited up to 18 s while a quarter of the cores were idle. Most of that was capacity: at 8.9 µs a row, a million a second need nine cores.
We read the path for limits that would bind once rows are cheaper.

| limit | what it allowed | now |
| --- | --- | --- |
| An authority's window, which is twice its recent use and grows by a fifth a round | A tenfold rush queued for 1.0 s at 80% of capacity, in a model with the real queue. The venues then also count as a flood, and are held at the cut-off. | See below. |
| Three batches of a shard in storing, at one origin | About 175,000 rows a second, if storing takes 70 ms (reasoned) | Five more may, if they are full. |
| The pause between batches, of up to 100 ms | Full batches waited for it | It ends when one is full. |
| The SDK's window, which grew only when half full | About 95,000 rows a second for a shard, at first (reasoned) | It opens fully while no call queues. |
| A block of 3 MB | Thousands of batches | Unchanged. |

The aims of 550 and 400 ms are unchanged. They matter only when the window binds, and a lower aim would make it bind sooner.

The model has two stages, of 100 and 200 ms. "Onset" is the longest that a call takes after its turn when a flood meets a group at 80%, and the second figure is for shards twelve times slower than the checks.

| option | longest wait in the rush, ms | onset, ms | |
| --- | --- | --- | --- |
| As it was | 991 | 813, 813 | |
| A window of four times the use | 419 | 1,422, 1,422 | A flood can fill it all. |
| **Leave stored rows out of the window, up to two windows of them** | 103 | 971, 2,250 | Chosen. The rows that wait to be checked are as few as before. |
| And a window of three times the use | 0 | 1,268, 3,125 | Real traffic comes in bursts, which widen the window anyway. |
| And grow the window as rows are stored, with no bound | 38 | over 8,000 with slow shards | It grows before anything has shown that the shards keep up. |

Stored rows count again while answers are slow, and until the queue has then been short for 3 s, so a lasting overload is handled as before. Without the condition on the queue the model swung, and lost a third of its capacity.
On real processes one slow second then shut out a rush that had been getting in, since the window itself had hardly grown. It now grows at once to a number of rows that were answered in time.

Four cores cannot take enough rows to fill a window at 30 ms, so these runs have 100 ms, four shards, and venues that go from 6,000 to 60,000 rows a second. They are one run each.

| acknowledgement p50 and p99, ms | calm | the rush's first 2 s | its other 8 s |
| --- | --- | --- | --- |
| before | 689, 1,123 | 1,282, 1,630 | 759, 1,580 |
| after | 721, 955 | 745, 877 | 781, 1,007 |

At 80,000 a second, on a busier host, both builds fell behind: p99 was 2.6 s before, and 3.4 s with an earlier form of the change. The batcher's and the SDK's limits were not measured by themselves.
Our first benchmark thinned the calm cycles, which left sellers short. Netting then filled the cores, and the old build looked better, because it held the venues at each cut-off as a flood. A rush that is let in has no such right of way against it.
