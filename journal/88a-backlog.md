# 88a A brake on intake

## The problem

A network whose cycles take longer to settle than they last [fell ever further behind](bugs/backlog-never-clears.md), while it went on acknowledging all that came.

## Options

| option | outcome |
| --- | --- |
| Settle overdue cycles together (reasoned) | It alone cures a cycle that is too short for its fixed costs. It changes proposals, ledgers, statements and the audit, and makes a book that is too large larger. |
| Slow intake whenever cycles are overdue (reasoned) | An outage of a ledger would then slow intake, against promise 9. |
| Refuse calls beyond a rate (reasoned) | Whoever retries most would get most. |
| Close the fair queue's window, at the pace that commits have shown | Chosen |

## Runs

These are single replays of the shape `cash10`, with 80 cycles of 500 ms and 10,000 obligations. The host was shared.

| cores | brake | finality: median, worst | acknowledgement: median, p99 | obligations a second |
| --- | --- | --- | --- | --- |
| 4 | none (0856bba) | 0.4 s, 1.3 s | 0.2 s, 0.6 s | 19,900 |
| 4 | after three slow cycles, to half the pace | 1.4 s, 5.4 s | 1.4 s, 8.5 s | 18,400 |
| 3 | none | 8.6 s, 12.0 s | 0.4 s, 0.9 s | 19,900 |
| 3 | after three slow cycles, to half the pace | 2.7 s, 10.5 s | 23 s, 39 s | 11,500 |

That first rule did clear the backlog, but it was too eager. It braked a network that would have caught up by itself, and half the pace wasted much of the capacity. So the brake now also waits until finality is 15 s late, and leaves three quarters.

A review then found two faults by reading, and a test showed each. Light callers, who do not wait, were charged to the rate, so one of them could keep all bulk callers out. And the brake let go only once finality was
under one cycle, which a distant network with short cycles never reaches. Light callers were then put outside the brake, so it did nothing against an overload of small calls.
They now have a sixth of its rate beside it, and a member goes ahead again once its last rows are paid for.

## On real processes

`BenchmarkOverload` has two members send hostile trades of 16 parts as fast as they are acknowledged, in cycles of 2 s. These are single runs on four shared cores.

| program | trades saved in 140 s | how late settlement was |
| --- | --- | --- |
| 0856bba, with no brake | 507,000 | 133 s after 150 s, and growing |
| the brake, counting trades | 403,000 | 122 s after 150 s, and growing |
| the brake, counting their parts | 198,000 | 124 s after 150 s, 73 s after 210 s, and 4 s after 290 s |

The model had missed the second row: the least rate, at seven processes and 16 parts, let in over twice what could be settled. The first two runs were stopped at 150 s, with intake still far above settlement's pace.
The brake comes on only after three slow cycles, and what was let in before must be worked off. It then lets go, so under a load that never ends, lateness rises and falls. Its second peak was 48 s.

## Cycles that are too short even when empty

No brake helps if the lock and the commit alone outlast a cycle. Two cures were built, and run by `BenchmarkTooShortACycle`. It has real processes, cycles of 400 ms and round trips of 200.
These are single runs of 40 s. The figures say how late the oldest cycle without a commit was, after 10 s and at the end.

| program | no trades | five trades a second |
| --- | --- | --- |
| as it is | 8.1 s, 29.0 s | 8.6 s, 29.1 s |
| An empty overdue cycle is committed in the instruction that locks it, and the next waits for no receipt (2c950b07) | 0.5 s, 1.4 s | 7.0 s, 27.9 s |
| That, and cuts wait behind a backlog and then come together, so that all cycles but one are empty (81bd652a) | 0.4 s, 0.5 s | 4.5 s, 9.0 s |

The first cures only a network that has no trades and carries none. The second slows the growth, and does not end it: a cycle still takes a block of each log, and a run of them begins with a whole one.
Both also cost promises. A certificate would come before the ledgers' locks, one ledger could be 32 cycles ahead of the other, and cuts would be late with no outage. The audit and the snapshot were not brought along, so those commits fail other tests.

Many cycles in one block would gain more. But every cut-off makes a cycle, with its own five votes, digest and certificate, so some length is too short for any design. Neither trial was kept.
