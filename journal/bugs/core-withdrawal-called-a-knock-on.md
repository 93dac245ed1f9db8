# core-withdrawal-called-a-knock-on: a member that had withdrawn what it needed was said not to be at fault

## How it showed

Bob was to pay 100, with 40 that Ada owed him and 70 of his own. He withdrew 11 before the cut-off, and the council heard of that neither from the balance check nor from closing balances.
Ada did not pay, so Bob's purchase was left out, and the lock asked nothing of him. The attempt committed, and called his shortfall a knock-on, although he would have been short had Ada paid.
That breaks promise 11: his counterparty, the statements and the operators were told that he was not at fault. Both rules of exclusion did it.

Random histories showed it in 2 of about 20,000 cycles, but a member could do it at will, by withdrawing after the closing balances.

## Cause

Root causes are worked out while the ledgers lock, from the figures to which the attempt was fitted. Nothing corrected a figure that was too high, unless the lock depended on it.

## Fix

The council lists the balances on which the knock-ons rest. When a ledger's reply to the lock is complete, it notes what is missing from them.
If that makes any knock-on a root cause, it works out the outcomes again before it commits. No proposal names a cause, so that costs no attempt.
A withdrawal that the council hears of after that reply changes nothing. The amount lacked is still by the attempt's figures, as PROTOCOL.md defines it.

## Tests

council: `TestAMemberThatWithdrawsWhatItNeedsIsARootCause` found a knock-on under both rules before the fix. It also has a withdrawal that the member can spare, and one after the lock.

## Cost

An attempt with knock-ons sorts their accounts while the ledgers lock, and looks each up once. Under the `member` rule it nets the whole book once more instead.
If something is missing, the block that commits works out the root causes again, and if those differ the outcomes too. The certificate and readers of the council wait for that.
Any member can bring that about in every cycle, by withdrawing late. It costs at most about as much as working out the outcomes did the first time.
The council's snapshot has one more list for each ledger's reply, within disk format 18. No signed bytes have another form.

These times are the median of three runs on the books of `BenchmarkCutToLock`, with timers added, on four cores of a busy machine. The first two columns of times are paid by every attempt with knock-ons.
The last two are paid before the certificate, and only if something is missing. A dash was not measured.

| book | rule | left out | listing the balances | looking them up | the causes stand | the causes change |
| --- | --- | --- | --- | --- | --- | --- |
| 40,000, `short` | default | 1,154 | 0.02 ms | 0.01 ms | 0.14 ms | - |
| 40,000, `ninety` | default | 13,077 | 0.3 ms | 0.06 ms | 1.2 ms | - |
| 40,000, `cash10` | default | 5,141 | 0.06 ms | 0.01 ms | 0.3 ms | 0.7 ms |
| 40,000, `cash10` | `member` | all | 0.8 ms | 0.2 ms | - | 7 ms |
| 3 million, `short` | default | 91,149 | 2.7 ms | 0.4 ms | 44 ms | - |
| 3 million, `ninety` | default | 528,719 | 16 ms | 2.3 ms | 45 ms | - |
| 3 million, `cash10` | default | 260,748 | 4.5 ms | 0.3 ms | 15 ms | 35 ms |
| 3 million, `cash10` | `member` | all | 33 ms | 9 ms | - | 350 ms |

## The attempt to break it

It found nothing.

By test, the new test fails under both rules when the causes are not revised. [The wider oracle](../runs/fifth-hunt.md#the-oracle-with-dates-venues-shapes-and-amendments) then fails too, and passes with the fix.
It holds each knock-on against the balances that the lock found, and each root cause against the least that the account had. It restores the council before every block,
verifies the proof of every final outcome, and compares each status with the cycle's exceptions, from which feeds are made. Its histories also passed the audit.

By reading, a job gives its draft new lists, and the revision runs in a block, which waits for the job. Readers use neither list, so there is nothing to race on.
The race detector saw only histories in which the council runs its jobs itself. After a restore the job lists the balances again before the next block.
The outcome root has no cause in it, and statements take theirs from the outcomes.

If a lock's reply has several pages, a withdrawal between the lock and the last page may count too. The member then really lacked the amount at the commit.
