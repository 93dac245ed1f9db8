# Forgetting, and the archive

At 100,000 obligations a second a day is 8.6 billion identities. They cannot be indexed for ever, and a rebuilt node cannot
fetch all of history before it serves. But an obligation that is forgotten could be saved, and settled, a second time.

## When a date may be forgotten

| option | why not |
| --- | --- |
| Each node drops what is old by its own clock | Replicas would answer a retry differently, and could not sign the same answers. |
| Forget a date when the window of new dates passes it | Cuts go on while a ledger is out of reach, so its obligations may still be pending. |
| The same, `carry_cycles` later | Likewise: a cycle that is cut is not a cycle that is settled. |
| Shards follow the council's progress | They would wait for settlement, which intake must never do. |
| **The council's authorities say so, in the log** | One more kind of statement, once a day. |

The council knows its oldest unfinished cycle, and so the oldest date that could be in it. A day before that is the *horizon*. Five
authorities say it, the log orders it, and from that entry on every shard answers `FORGOTTEN` for earlier dates without looking.
The window has passed those dates too, so none can be saved again. `STALE_TRADE_DATE` is now always a true refusal: the date is still remembered,
and the identity is not there. `FORGOTTEN` has a field, a state, a method and an exit code of its own.

The first run on real processes found that the SDK's table of states lacked the new one.

## How history leaves

| option | why not |
| --- | --- |
| Drop old identities while runs are merged | The oldest runs are the largest, and are hardly ever merged. Volumes, and so checkpoints and rebuilds, would still grow. |
| A second index in the archive folder | A rebuilt node lacks it for a long time, and "not found" means "settled" for an outcome. It would lie. |
| **An index for each day, and ranges of keys in the checkpoint** | |

Nearly all records have keys that rise with time. A checkpoint lists the present day's volumes with the range of keys in each, and
one line for each earlier day. To retire a day is to remove its index's folder. A key in a retired range is read from the volume itself,
which comes from the archive folder or from a peer, and a key outside every range costs nothing. So retiring never changes an answer, and
exports, members' outcomes and old certificates needed no change. Runs of different days are never merged, either.

Blobs move to the archive folder by the file, once they are older than the retired day's last write, and a file is removed only after its
blobs are synced there. No start or cycle waits for that folder. A rebuilt node is ready once it has the days that are not retired, and its scrub fetches the rest.

Looking for slow reads under a machine's lock found two. A member's feed read history under the lock that the next block needs, and
a peer could ask a shard for a retired cycle. The first has a lock of its own now, and the second is refused.

## 100 million retained

`go test ./internal/intake -run - -bench Retained -benchtime 1x` fills one shard, with real indexes, on one trade date. Its CPU
time includes making the rows. A whole obligation costs an authority about 38 µs. The machine's load average was over 100.

| one shard holds | CPU a row, early | in the last tenth | a retry of the oldest | restart, with a full cycle open | index |
| --- | --- | --- | --- | --- | --- |
| 6.25 million, as one of 16 | 4.4 µs | 7.3 µs | 18 µs | 0.43 s | 53 bytes a row |
| 100 million (`-retained`), at a load average of up to 1,000 | 3.9 µs | 12.2 µs | 22 µs | 6.5 s | 54 bytes a row |

"Early" is the first tenth in one row, and an empty shard in the other. Over 16 shards a long history adds about 8% to an obligation. In a single
shard it adds 22%, which is just outside the target of 20%, so a history of that size wants several. The cost is one search and one line of a
filter for each run of the day's index. A restart is nearly all the reading of the open cycle's terms, 30 million in the second row, and shards do that side by side.

Each machine's scrub read 16 MB a second, so sixteen shards in one process would have read 270 MB a second after each start. A process now reads 32 in all.
The blobs' catalogue was left as it was: [it opens a million blobs in 12 ms](04-storage.md).

## What still grows

- The lasting records, which stay indexed and which a rebuilt node fetches before it is ready: the ids of orders and reservation
  requests, cancellations, a few records for each cycle, and 33 bytes for each batch.
- The blobs' catalogue, which keeps about 60 bytes for each blob that has moved, until it is next rebuilt.
- A checkpoint, by one line a day.

## Doubts

- The day's grace is by the schedule. After an outage of days, outcomes may be forgotten by status as soon as they are decided. Members' feeds still have them.
- At the Market tier a round of the scrub takes days, so "hourly" means "all the time".
- The archive folder has only been tried on a local disk.
