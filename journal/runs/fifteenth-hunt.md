# A fifteenth hunt: the quicker close, intake's buffers, and gateways after a recovery

One who wrote none of it read the code from 595e46c8 to 6f0eb9ec, and ran it as real processes on four to eight cores of a busy host. The times therefore measure nothing.

## Replays

*Small* is a build whose books are large from 512 obligations, which posts 256 deliveries at a time, drafts early, and gives a node 1 to 16 threads anew at each start.
Every record passed `korvane check`, and every history its audit. All but the fourth were audited by 595e46c8, with the same limits. No node panicked, and no race was reported.

| build | obligations a cycle | faults | besides |
| --- | --- | --- | --- |
| small | 3,000, messy | 53 kills, pauses, wipes, rollbacks and partitions | Venues and 20 ms. **It stood still for 110 s** after all nodes were killed, while a second cluster shared its four cores and was as slow. |
| small | the same seed | the same | Without that cluster, the worst finality was 30 s and not 133. We take the first for starvation, and have not proved it. |
| small | 30,000, contested | 11, of all kinds but pauses | Three shards. |
| as released | 330,000, close | 6, of all kinds | Venues and 10 ms. |
| as released | 500,000, contested | two leaders killed, and a pause | Three drafts, and locks of 150,000 legs. |
| small | 3,000, messy | 13, of all kinds | Workers, sides, parts, feeds and eight clients. |
| small, `-race` | 1,200, messy | 8 | It was too slow for any draft. |
| small, `-race` | 4,000, four runs | two in each | Three sent every lock of over 4 KB in fragments. Two had the debug log on, and it shows no mend, probably because a shard hands over 1,024 rows at least. |
| small, `-race` | 12,000, contested | a kill | 11 mends. Only this run is known to have had any. |

Two more runs were refused for our own flags, since dated workloads take neither the shape `messy` nor a history. No dated trade was played.

In the model of the queue, a venue that floods in bursts makes calls take 1.8 s each time, where a steady flood ends at 0.67 s. 595e46c8 gives the same figures. No hostile venue or node was run as a process.

## Gateways after the council's recovery

The first drill stopped at `recover plan`, to which we gave a folder of folders in place of the `public.json` files. The second had four firms, and a gap with a decline, a transfer and a side of each.
Old backups were locked, `--latest` was refused for a copy that was known to be behind, a lone gateway and a standby went on, and one unlock served two active hosts. Balances and the audit were right.

**One wrong act was found.** A standby declined an instruction, and the council was lost before the first host had noticed. In 2 runs of 3 that host went on and approved it. A side was saved, and a transfer was refused by its ledger.
[The known limit](../bugs/backup-acts-after-a-recovery.md) had needed a gateway that is cut off. Its words now cover this, and the code is unchanged.
The manual also lacked that every firm needs a new backup, and that a gateway must have run before `unlock --latest`.

## Changed tests

| test | as strict as before? |
| --- | --- |
| A checkpoint's wait after an early cut | Looser, from 14 to 20 s, which is the design's new most. It still catches a wait of days, and the new test pins both ends. |
| The gateway's intent | Stricter. Words in doubt need no longer end before a restore, but must at the end. The added rounds shift later draws of the same seed. |
| A backup after a recovery | Stricter. |
| The gateway's `sameLog` | Yes, since `doubt` is each copy's own. |
| The judge's knock-on | Looser, and rightly. It takes the holds that the council's `unfailed` does, and not one by both parties. |
| A thin line's excuse, the added disaster seed, the pages' budgets, and netting's digests for version 4 | Stricter. |
| The writers of fixtures | They lose the story of queues, which version 4 does not make, and gain others. Earlier fixtures are unchanged. |
| `BenchmarkStages` | It now times a peer's tree, and no longer an origin's. |

The rest only add cases, or follow a new name or signature.
