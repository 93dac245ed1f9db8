# 136 The gateway's journal

## The problem

[The seal](103-the-seal.md) stopped a restored folder from acting, and did no more. A firm that lost a disk needed two persons, closed all that was open, and could never repeat the day. A standby host needed a replicated disk, and two hosts could not share their sums or approvals.

## Where the records are

| option | why not |
| --- | --- |
| In the seal's entry of the log | Every byte would pass through consensus ahead of a cut, and stay in blocks. The audit would need a second form of the entry |
| In the council's state | A hostile member's records would be in every checkpoint, and in memory |
| In batches | A revocation would need a shard |
| **Beside the log, on five authorities' disks, named by their hashes** | It costs one more round trip and sync |

The seal's bytes, the council's rules and the audit are unchanged: a change's name was 32 free bytes, and is now a hash. No certificate shows that the records are stored, since only the firm is hurt if they are not.
An authority's bounds are in [the specification](../spec/seals.md#records). Its memory is 16 bytes for each record of a file that it has written or read, so at most 134 MB. A flood of records was not timed against settlement.

## What a record has

SQLite's pre-update hook gives the rows that a transaction changes. Statements would have been shorter, but cannot be undone, and would have to be deterministic across releases. The four tables of automatic credit were written at the same time, and needed no line for the journal.

A change also names the log's last line before it. A gateway of 68e3ceba that runs beside a new one writes no journal, and a copy which lacks its lines then locks. It would otherwise catch up with a hole.

## Two hosts that write at once

| option | why not |
| --- | --- |
| Commit, then seal, and undo after a loss | Calls read the folder between their steps, and know entries by number. With two busy hosts, every other call would have read an entry whose number then went to another |
| Seal, then commit, always | Nothing could be recorded while the council is away: no order of words, no hold sent by itself, no change of callers |
| **Keep the transaction open for its seal, for up to 2 s, and only then commit without one** | It needs both ways of giving way |

So the usual loss is a rollback, and the same calls run again on the other's rows. Only after an outage are committed decisions taken back. Any task that began before then fails with `unknown`, and the instructions are taken again from an outbox.
A word that could undo another host's is then refused, and a stop goes ahead, as between two desks.

Results that can be read from the network again, and settings, are committed at once and sealed later. After a loss they are made again. Each has an id, or a backup that still held "add this caller" would add it again after its removal.

A read that decides what is signed first reads the council's seal. So do a caller's reads of the folder, and `Find` says 503, and never "no such reference", if it could not.

If a gateway is killed once its seal is taken, its own folder lacks that change. It keeps the last one in a file, so that it does not lock after a week's rest.

## A setting on a copy that is behind

Settings were first made again row by row, so "end all limits" ended only those that the copy had ([bug](bugs/old-copy-keeps-replaced-limits.md)).

| option | why not |
| --- | --- |
| The command first catches up | It would need the firm's key and the council, and nobody could remove a caller in an outage |
| A type and an encoding for each command | Each new setting would need a second form, and the store would have to call the packages above it |
| **Keep the setting's statements beside its rows, and run them again** | A setting must not write what it has read, so credit's terms are set column by column |

The statements stay in the folder, and go when the setting is sealed. The journal has only rows, as before, so copies cannot come to differ by them.
A setting's checks are not made again, since it has reported success. So an id that another copy has given to another member moves, in both spellings.

## Taking turns

The winner of a seal goes straight on, while the loser must fetch, apply and run again. These are the slowest 1% of calls in ms, with two gateways, in three runs each.

| the winner | 200 calls of 1 a second | 50 calls of 100 |
| --- | --- | --- |
| pauses for the length of its last seal, if an authority has seen a rival number in the last second | 501, 331, 361 | 4,977, 4,120, 4,270 |
| waits for the other's seal, if an authority has seen a rival number since its last record | 3,443, 2,869, 3,335 | 4,433, 6,007, 8,359 |
| **waits for the other's seal, if that has said that it lost** | 427, 442, 485 | 2,579, 958, 4,350 |

The second failed because a loser's notes make its numbers the higher ones, so it was told of itself. With the third, a trace shows at most five wins in a row. What is left at 5,000 a second is processor time: each host applies all rows, and runs a lost batch again.

## What it costs a call

`bench/gateway -for 4s` ran the gateway with the bare seal and this one alternately, three times each. All 15 nodes, the gateways and the load shared four cores of a busy host, so only the ratios mean much. These are medians in ms. The last column is from later runs.

| calls | the bare seal | with the journal | two hosts, both busy |
| --- | --- | --- | --- |
| 5 a second, of one | 97, 96, 100 | 107, 101, 102 | 72, 82, 74 |
| 200 a second, of one | 180, 178, 149 | 239, 185, 173 | 250, 209, 273 |
| 50 a second, of 100 | 384, 208, 178 | 389, 242, 309 | 650, 338, 965 |

In calls of 100, an instruction took 100 to 113 us of the gateway's processor, against 85 to 117, and 179 to 280 over two hosts. The next batch's work no longer overlaps a seal, and the highest rate was not measured again.

With random references and amounts, recording a side takes 52 bytes of journal in calls of 100, and 452 alone, without its result. A copy caught up with 200,000 in 3.2 s, from records in memory.

## What is left

- After a recovery that loses seals, whichever copy seals first goes on, though another may know more. That one is then locked ([bug](bugs/backup-acts-after-a-recovery.md)). [Entry 148](148-gateways-after-a-recovery.md) has changed this.
- A copy that catches up gets results without their counterfoils.
- No peer repairs records. Five rebuilt or replaced authorities within a week lose them, and a folder that needs them locks.
- An instruction that only got `NOT_SEALED`, and is repeated at another host, counts from that repeat.
- Gateways may still share a folder, as 68e3ceba promised, so the killing of frozen twins stays.
