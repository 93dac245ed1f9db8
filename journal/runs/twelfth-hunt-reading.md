# A twelfth hunt: reading version 4's replicated code

A reviewer who had written none of it read the difference between 68e3ceba and c661337e in `protocol`, `internal/core`, `internal/server`, `internal/replica` and the audit.
The questions were whether anything differs under versions 1 to 3, whether a restart gives the same digest, and whether one sender can cause a panic or unbounded work.

## Found

Both were in version 4 alone, and are fixed. Each had a test that failed first.

| bug | what happened |
| --- | --- |
| [earnings-change-after-the-cut](../bugs/earnings-change-after-the-cut.md) | An authority that restarted during a long outage of a ledger, or after a change of the schedule, stopped at the next commit. A held cut that lengthened the cycles rejected 7 of 10 trades that it owed. |
| [refit-signs-twice](../bugs/refit-signs-twice.md) | An authority whose search panicked only in a refit made another proposal after a restart. |

Both lay where two changes met: allowances and the timed claim, and refits and the record of searches.

## Random stories

A throwaway test played 70 random steps for each seed on the state machines: venues' trades with and without dates, cuts, claims of outages, deadlines, changed and revoked mandates, and changes of the cycle's length.
A third of the seeds had a book of four, so that days end in sweeps. A second copy of each state machine restarts from its snapshot before every block. It ran after the two fixes.

| version | seeds | result |
| --- | --- | --- |
| 3 | 150 | After every step, all snapshots had the bytes that 68e3ceba's have. |
| 2 | 150 | The same. |
| 1 | 106 | The same. The other 44 seeds did not start, since version 1 has no `book_total`. |
| 4 | about 650 | No difference after a restart, and the audit passed. |
| 3, with a chance of the switch from the sixteenth step | about 560 | The same. |

The last two rows ran until a time limit.

## Read, with nothing found

- **Blocks before the switch.** An entry of seals, an extended mandate and a replica's word that it has waited leave the same state in both releases. Only the counts of junk can differ, and they are not replicated. No authority vouches for a batch with a kind.
- **Snapshots.** The allowances and their basis, the caps in the log of mandates, the seals, a backlog's growth, a shard's doubt about the time and a ledger's waits are all written, and only from version 4.
- **Amounts of zero.** The divisions by an amount in netting and its search have a guard, or cannot meet a zero.
- **Seals.** Memory is bounded by 64 folders for each firm. A seal cannot be replayed unless its firm uses a change's name twice.
- **Disputed times**, with a recovery's recalled times and the lost time in a receipt's trace.
- **A newly started council** beside peers of 68e3ceba, which ignore its question.

`duplicates` listed 102 pairs. Those outside tests and generated code were imports, or short runs of the same shape, and none was changed.

## Not reached

- Most of the frozen package `queues` was not read. The random stories compared it with 68e3ceba's instead.
- Nothing ran on real processes, and no recovery was played over a history with refits.
- The stories had no repair of the schedule, free delivery, seal or large book.
- No test shows that an attempt whose refits put everything back is now noted as having needed the search.
