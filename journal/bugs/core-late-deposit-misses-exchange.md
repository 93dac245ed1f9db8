# core-late-deposit-misses-exchange: a deposit before the cut-off did not count for an exchange by age

## How it showed

Bob could deliver to Ada or, by a newer trade of the same quantity, to Cyd, who had sold those bonds on. Cyd deposited enough to do without Bob's, and was answered before the cut-off.
The council had heard of that neither from the balance check nor from closing balances. The first attempt committed with the newer trade settled and the older left out, although that exchange alone left nobody short.
That breaks promises 8 and 11. In a last cycle the older trade would have been rejected. An urgent mark (H5) could lose its place in the same way, and the cycle's bound on value could be too low.

Closing balances are missing if they are late, if more than 4,096 accounts have changed, or if a block comes after them.

## Cause

A first attempt was aborted for a late deposit only in the accounts that netting called wanting. Those are enough to show that nothing left out fits on its own.
But an exchange also needs the accounts that lose a credit by it, and those need never have been short.

## Fix

If a first attempt leaves anything out, the council watches every account whose forecast is below its gross outflow. More money in any other makes no difference to netting.
Each ledger's accounts are judged once, when its reply to the lock is complete. So money that comes after the lock, while the other ledger has yet to reply, no longer costs an attempt.

## Tests

council: `TestALateDepositThatAllowsAnExchangeCounts` found the older trade carried. `TestMoneyThatCannotCountCostsNoAttempt` holds the fix to the accounts and the time that matter.

## Cost

A cycle that leaves something out takes a second attempt more often: whenever such an account gains what the forecast lacks. That includes a transfer after the cut-off, if the lock comes later than the ledger's pause of 500 ms, or if settlement is behind.
Such a first attempt also looks up each account with an outflow twice more. Neither cost stood out from the noise in the runs below. An old log would be replayed differently, which disk format 18 prevents. No signed bytes have another form.

## The attempt to break it

A second reader found no way to break it.

- **By test.** `TestALateDepositThatAllowsAnExchangeCounts` fails without the fix. Its deposit also counts when the lock's reply takes pages of one, two or three accounts,
  with or without closing balances before it, with reservations between the pages, and with a restore at every block. Those variants were not kept.
- **By test.** The folders that a build of format 17 wrote for an authority, a worker and a replica of each ledger are refused with both numbers in the message. No byte or time in them changed.
- **By reading.** A lock puts every changed account in the ledger's queue, and the reply is complete only when that is empty. So the council hears of an account that it did not ask about.
  The limit of 4,096 accounts applies only to closing balances.
- **By reading.** A hostile member gains nothing. It could already cause a second attempt with a late deposit to a short account of its own, and only a first attempt is aborted for a deposit.
- **By reading.** No test of real processes demands a single attempt of a cycle that leaves something out.

### What it adds to the lag

`TestShortRun` of test/independent ran seven times, each on four cores. Its cycles last 1 s. Lateness runs from the cut-off until the commit is first seen at a ledger, and includes the faults.

| The cores | Build | Result | Attempts a cycle | Aborts for a deposit, a shortfall | Lateness: median, worst | From commit to commit in a backlog, median |
| --- | --- | --- | --- | --- | --- | --- |
| shared | with the fix | It reached a time limit of 280 s. | | | | |
| shared | with the fix | It gave up waiting for recovery after the fourth fault. | | | | |
| shared | with the fix | It gave up at the same place. | | | | |
| shared | without | It needed 77 s for that fault, and reached a time limit of 235 s. | | | | |
| quiet | with the fix | passed in 138 s | 1.40 | 24, 17 | 2.7 s, 12.5 s | 434 ms |
| quiet | without | passed in 139 s | 1.32 | 24, 9 | 1.7 s, 13.4 s | 409 ms |
| quiet | with the fix, and the change below | passed in 137 s | 1.38 | 27, 11 | 2.0 s, 12.7 s | 423 ms |

Samples taken during the third and fourth runs show compilers and other tests on the same cores. On quiet cores the fourth fault took 8 s with the fix, and the backlogs drained.
So load explains the four unfinished runs. One run of each build cannot show a small difference.

`korvane replay` played six cycles of 40,000 obligations, 3% short and 0.5% funded late, once with each build on the same four cores. Every cycle took one attempt.
The median finality of those six was 147 ms with the fix and 160 ms without, and the worst 283 ms and 192 ms. An authority used 33.9 µs of processor for an obligation, against 33.3.

### A change that was tried and not kept

In a backlog, the lock of one cycle may follow the cut of the next. Its replies have then told of every deposit that counts, and an abort for a later one is needless. A test showed such an abort.
The change watched only the wanting accounts in that case, and those that the forecast had lowered. It needed one more field in the snapshot, and saved no attempts in the last run above.
