# 117 Heads offered unasked

## The problem

[Covered confirmations](87-covered-confirmations.md) doubled the acknowledgement, and took a lone deposit from 7 ms to 37. A review of 68e3ceba found four waits in a row, which began only when the answer was ready:
a timer of 40 ms, a round trip to the peers, one to the keepers behind a timer of 20 ms, and two syncs there. What must be saved before an answer leaves has not changed.

## Options

The first rows are the review's prototype, in ms, on its own host. They give each change's gain by itself.

| option | no distance | 30 ms | lone deposit | |
| --- | --- | --- | --- | --- |
| 68e3ceba | 67 | 245 | 37 | |
| Drop the two timers | 47 | 248 | 19 | Taken. A keeper limits each seat to 100 saves a second instead. |
| And one sync, in a file of two slots | 39 | 238 | | Taken. |
| And offer the share when a shard has applied the block | 36 | 203 | 12 | Workers still had to ask. |
| **Offer it when the log has the block** | | | | Built. It serves ledgers and workers alike, and the keepers' round trip overlaps the shards' work. |
| Deposit the block's commit | | | | Reasoned. It saves a delay, but [a Byzantine node can make a commit that no honest node has stored](60-signed-heads.md#what-a-head-names). |
| Send each share to the keepers, which put the head together | | | | Reasoned. It saves the same 15 ms. Keepers would have to verify, and the present way would stay for ledgers and for 68e3ceba. |

Every node offers every block to all its peers, since the log does not say who will confirm it. An offer is verified only by a node that needs it. An origin knows its batches in a block by what it submitted.
Asking stays for the audit log's head, for peers that have been offering nothing, and for a confirmation that has waited a beat.

The two slots have a new name, so 68e3ceba ignores them. The first save removes the old file. So whenever that exists it is the later one, even after a node has gone back and forth.
Writing both files would have kept the heads through a rollback. Their owners deposit them again as soon as they are linked, so we did not.

## What it gains

All 15 processes and the driver shared four cores of a host with a load of 50 to 70, so only the differences mean much. The replays had 10,000 rows in cycles of 1.5 s, and ran in turn.

| median, ms | before | after |
| --- | --- | --- |
| acknowledgement, no distance | 101, 103, 102 | 99, 88, 83 |
| acknowledgement at 30 ms | 371, 311, 267 | 240, 237, 228 |
| lone deposit, back to back and 50 ms apart | 35, 32 | 8.6, 9.8 |

On a quiet host of 32 cores, `bench/peak.sh calm-rtt` had medians of 178 to 186 ms at 058fa2d3, against 214 to 232 before. That includes other changes, and misses the target of 175.

This design's floor is three delays and a sync after the block, and a test on a fake clock holds it to that. The answers' own shares take one delay, so at 30 ms cover still costs 30 ms. The last option would halve that.
