# 66. One scheduler, with settlement first

Each abuse had been given its own limit: 18 limiters and 14 pools of cores, sized one by one. An authority's pools added up to 3.5 times its cores, and none
of them knew of settlement, but for a pause of 60 ms in checking signatures. Overload from 600 clients took finality to 3.7 s, and floods of reservations or transfers put cycles minutes behind.
[LIMITS.md](../internal/COSTS.md#the-scheduler) has the rules that came of this.

## What delays a cycle

- **Calls that are ready to run.** The pools bounded signatures and reads, but not TLS, HTTP or the callers' own work on a shared host. Go and the kernel run settlement's steps behind all of it.
- **Rows that are already in the log.** A cut goes first in the pool, but a state machine takes it only after all that was ordered before. Four replicas let in 32,768 transfers, which is over a second of work.
- **Connections, on a small host.** With 600 clients and 25,000 rows a second on four busy cores, finality was 0.8 to 5.2 s, and about 300 rows a second were saved. The driver spent 48% of its time in dialling, and had 14,759 files open.
  From the code: a client whose handshakes are slow takes the authorities for out of reach, and then also dials the eight ledger replicas to ask for handovers. **That is not cured.**

The first two are inferred from the code and from their cures.

## Options

| option | outcome |
| --- | --- |
| Only put settlement first in the queue for cores | Reasoned: nearly none of its steps go through that queue. |
| Throttle while a cycle is overdue | Reasoned: it acts only after finality is lost. |
| Hold members at every cut-off | Reasoned: across distance, a quiet network's acknowledgements would wait for nothing. |
| **Hold them only at a busy process**, before their bodies are read; keep rows out of the log for about one call's time before the cut-off; shrink rooms while their log lags | Built. Callers that wait make no new calls, so their own work stops too. |
| One pool of cores, with no classes | Reasoned: a read may wait for a state machine, a peer or the archive while it has a core. With two cores that would stop intake. So each class can always have one. |
| One room for all calls | Reasoned: calls for a ledger that is down would take the other's room. So the 18 rooms stay apart, as rows of one table, and `Submit` keeps its queue by rows. |

The review expected 1,500 lines less. The server has some hundreds more, because the limiters already shared their code, and the right of way is new.

## Measured

`bench/flood`, on 15 processes and 32 cores: 600 members keep two calls of 32 rows under way, beside a book of 10,000 in cycles of 3 s. Each row is **one run** of each commit, with every cycle's finality in ms.
The newer commit also has quicker signatures, and the parts of the change were not measured apart.

| flood | 49ec826 calm | flooded | ratio | 9ebf64f3 calm | flooded | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| reservations | 42, 43, 47 | 726, 441, 569 | 13 | 34, 39, 39 | 35, 62, 43 | 1.1 |
| transfers | 94, 88, 65 | 3,388, 4,757, over 6,000 | 54 | 37, 42, 41 | **439**, 73, 65 | 1.8 |
| positions | 45, 45 | 146, 126 | 3.2 | 35, 45 | 48, 36 | 1.1 |
| statuses | 37, 43 | 99, 104 | 2.4 | 32, 42 | 67, 59 | 1.6 |

As many reservations were answered (21,700 a second against 21,900), and fewer statuses (98,000 against 117,000).
The 439 ms was the flood's first cycle. We guessed that the room had not shrunk yet, and it now starts at half its size. That is not measured.
**The flood of rows has no figure**: both runs were ended by too short a time limit.

A turn on the processor costs 0.5 µs on a busy host (`BenchmarkATurn`), for up to 1,024 rows. Nothing is done for each row.

## What it costs

A busy process can hold members for 1.35 s in a cycle, which is under half a percent of five minutes but 27% of 5 s. One flooding member can make a process busy.
The SDK would take such a wait for a slow node, and send its rows again to another. So it gives a write of 512 rows or more longer around a cut-off (reasoned).

## The attempt to break it

That cost was too high, and the rule has changed. One flooder could make anybody's last trade or deposit miss its cycle, and an honest burst held itself.
The wait reached others in three ways: at the door, behind held calls that kept their room, and through the pause of the processor, which also stopped the checking of peers' batches.

| who waits | outcome |
| --- | --- |
| Whoever does much of a busy process's work | Reasoned: that is an honest venue in its burst. Kept only for reads, which have no deadline and fill no room. |
| Everybody, after one free call | Reasoned: 600 calls of 32 rows are a second of a ledger's work. |
| **Whoever keeps being refused or delayed beyond its share**, and only in that kind of write | Built. A held call gives its room back. The pause of the processor, and the clock that stood still for it, are gone. |

On a fake clock, 600 flooders still leave no row in the log at the cut-off, while a member's calls of 1 to 1,000 rows around it wait for nothing, as does a burst at 95% of capacity.
**The table above is of the old rule.** A league that stays just within its shares, or begins half a second before the cut-off, is not held, and costs what the rooms let in.

Unread responses had no total: 6,000 members could pin one each, of up to 10 MB. They now end at 512 MiB. Dropping the newest would let a league keep out all long answers, and dropping the longest was the old bug.
A response is written in pieces, so one that nobody reads can be told from one that is being read.

Every figure of the old cost section was looked for in the documents. Those that are gone are estimates, products of limits that remain, and defaults that have changed.
Reading found no lost wake-up or leak in the queues. It found that a clock set back before a cut-off, or a cycle settled early, left the right of way waiting; both are mended, without a test.
Not reached: halts under load, and the storm of connections.
