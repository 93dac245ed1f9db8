# 45. Late funding, margin storms and a busy host

[docs/PERFORMANCE.md](runs/performance-of-version-1.md#late-deposits-margin-storms-and-a-busy-host) has the final figures. The trials here are single runs of 7 cycles
of 40,000 obligations, 3% short, on a quiet 32-core AMD EPYC virtual machine. Every record passed `korvane check`.

## The problem

The first attempt was fitted to a balance check from 30 to 300 ms before the cut-off. A deposit after that cost a second attempt, and a storm of
reservations and withdrawals cost a third. With a 30 ms round trip each attempt takes about 105 ms. Our generator funded in the middle of a cycle, and so
hid this. `korvane generate --late 0.005` now funds 200 sales of each cycle in its last 100 ms.

## Three designs

[Journal 14](14-finality.md) thought through the first two. All three send the same thing, the *closing balances*: whatever has changed since the last receipt.

- **Report every change.** A ledger tells the council after each block, and the cut waits for nothing.
- **Ask at the cut-off.** The authorities send their votes for the cut to the ledgers too. The ledgers answer, and the cut's block waits for the answers.
- **Tell at the cut-off.** The ledgers do not wait to be asked, but go by their own clocks. Their balances then travel at the same time as the votes for the cut.

| 30 ms round trip | late deposits: median, worst, ms | attempts a cycle | margin storm: median, worst, ms | attempts a cycle |
| --- | --- | --- | --- | --- |
| the balance check alone | 316, 328 | 1.78 | not in this trial | |
| report every change | 316, 333 | 1.78 | 464, 493 | 2.56 |
| ask at the cut-off | 225, 239 | 1.00 | 272, 291 | 1.00 |
| **tell at the cut-off** | **211, 227** | 1.00 | **244, 266** | 1.00 |

The averages count two cycles at the end in which nothing moves. The commit "ledgernode: build the other designs for late deposits, to compare them" has the losers,
and the next commit removes them.

Reporting every change gained nothing. The last deposits are always still on their way, and one is enough to cost the attempt.
Asking costs a one-way trip more than telling. It does not depend on the ledgers' clocks, but a wrong clock costs only attempts.

Both were built more cheaply than journal 14 imagined. The ledger does not order the question, because the answer is a function of its log at some height,
and a quorum need only sign the same height. On an ordinary day the answer is empty, is not ordered, and arrives 0.3 to 0.6 ms after the fifth vote.

## Fresh figures are not enough

The lock arrives 20 to 110 ms after the figures. Two more parts close that gap. The second and third designs above have both, and the first has only the forecast.

**The council forecasts its own instructions.** Reservations, draws and releases pass through the council, so it knows which are on their way, and what each will do.
It need not hold them back.

**Ledger transactions give way to the lock.** From the cut-off until the lock, a replica proposes none. These options were only reasoned about, but for the last:

| option | why it lost |
| --- | --- |
| Cover from the first attempt, always or in a storm | It still takes two attempts, which is about 325 ms before the storm's own cost. Journal 14 found that it holds eight times the cash. |
| Freeze outflows in the state machine until the lock | If the council then fails, every account is frozen, and no timer may end that. |
| Put off the answers to late deposits until after the cut-off | It only moves the clock, and less settles. |
| Pause until the commit, and not only until the lock (built) | A storm without distance took 63.5 ms against 66.5 at the median, which is within the noise of single runs. Members would wait twice as long. |

The pause is a proposer's choice of order, and is not in the state machine. So it may have a timer, and nothing is locked by it. A Byzantine proposer can ignore it, and a member can touch
more accounts than closing balances may list. Either brings back the old second and third attempts, and nothing worse: the lock's receipt still aborts an attempt that has missed a deposit.

**What it costs.** A ledger transaction that is not in a block at the cut-off waits for the lock. With the 30 ms round trip, the p99 wait of those late deposits rose from 29 to 141 ms.
They used to count for the cycle, at the price of an attempt, and now count for the next. The share settled in the first cycle fell from 97.00% to 96.94% for that.
In a storm, settlement now wins more of the races for contested bonds: without distance, 1,968 of 57,414 events were refused, against 1,790.

**The storm without distance** had slowed from 110 to 135 ms at the median. We suspected clock readings, metering and reconciliation, and did not find out which it was.
With one attempt in place of three it took 66.5 ms, against 134.7 just before.

**On a disturbed host a cycle still takes a second attempt now and then.** Two of 48 did. We guessed at two causes, and mended both without proving either. The pause began when a goroutine woke, which
could be after the proposer had begun another block, so the log is now told the time in advance. And the cut waited only 40 to 50 ms for closing balances that take 20 to 30, so it now waits up to 90.
One of the next 48 cycles took a second attempt, on a host that was more disturbed. Three replicas can still sign before they see a block that is under way.

## A busy host

These are medians of `bench/trace.py`, in ms after the cut-off, on the peer's own workload with four members short. The first three columns have 10 cycles, and the last has 47.

| step | quiet | beside 16 busy loops | and checks pause | and the rest |
| --- | --- | --- | --- | --- |
| the cut is ordered | 7.2 | 9.0 | 8.6 | 8.2 |
| the lock is signed | 14.0 | 17.7 | 16.0 | 17.4 |
| TitleNet has ordered it | 22.0 | 31.0 | 24.3 | 24.1 |
| the receipts are ordered | 29.7 | 42.8 | 32.9 | 32.6 |
| members have heard both ledgers | 38.0 | 56.1 | 46.3 | 41.8 |

No one step was slow. Each round has three syncs and a dozen wake-ups in a row, and each wake-up waited for a core. The busy loops had half of the cores, and our own signature checks had much of the rest.

- **Signature checks pause** from the cut-off until both ledgers have reported the commit, for 60 ms at most, and not at all across distance. That was the largest gain.
  It is paid for in acknowledgements, whose p99 rose from 61 to 95 ms in that trial, where a cycle lasts 2 s. In a cycle of five minutes the pause is a part in 5,000.
  Later, with larger batches and no busy loops, one pair of runs had a median finality of 38.8 ms with the pause and 50.0 without, and the same p99 for acknowledgements.
- **CometBFT verified the previous block's votes three times** in each round. The keys now remember them, which took 11% off the processor time of `BenchmarkLatency/7`.
- **`parallel.Each` waited for helpers that had yet to get a core**, even when their work was done. It now waits only for the work. We could not tell its effect from the noise.
- **The balance check is at least 150 ms early** in cycles of 1.5 s or more, since its age no longer matters. It is also timed by its own receipts: in a storm some receipt is always
  owed, and the clock took that for a slow network. Neither was measured alone.

The last column also has others' changes to batching, so it does not show what the second and fourth of these gained.

`GOGC=400` gained nothing: 51.6 ms at the median and 80.5 at worst, against 56.1 and 66.2.

**The third sync stays.** A node could hand a decided block to its state machines while the block store syncs, since the write-ahead log already has it. But after a power cut of all nodes,
they would then count as caught up one block before something that they had acknowledged, and would deny it for a moment.

**We did not reproduce the review's figure.** It had 116 ms as the worst of 50 cycles at d4ae1c5. The same commit took 59 ms in our run, so its host was probably busier than its 16 loops.
