# core-blocked-behind-the-next-lock: a reservation that a commit left waiting went behind the next cycle's lock

## How it showed

Two reservations waited for a lock. The commit could take neither along, because the ledger still owed its answer to the older. That answer came in one block with the commit's receipt, and the next cycle was already cut.
Both were asked again behind that cycle's lock, and were blocked again, although the money had been there after the commit. The cycle could then use it, and they would be refused with `SHORTFALL`.
PROTOCOL.md says that what waits is tried after a commit, and before the next cycle's lock.

The older one met this before the fix of [core-blocked-out-of-order](core-blocked-out-of-order.md). That fix extended it to every newer one in the queue, whoever had made it.

## Cause

The council asked again at the very end of a block, after it had added the lock. That is right only for a lock that travels with an abort.

## Fix

In a block that makes an attempt and has no verdict, the council asks again before it nets. The steps go ahead of the lock, and the forecast counts them.
An instruction still repeats at most 256 reservations. If any are left, the attempt is put off to the block with the next receipt.

## Tests

council: `TestWhatACommitLeftWaitingGoesAheadOfTheNextLock` printed `final false` for the older reservation, and for the newer when it was asked about alone.
`TestALongQueueGoesAheadOfTheNextLock` printed `got "SHORTFALL"` while the attempt was not put off.

## Cost

A cycle that is cut while the queue drains waits one round trip to the ledger for each 256 reservations beyond the first 512. That is 14 for one member's 4,096, and nearly 9,600 if 600 members all had full queues.
That many round trips would take minutes, and the cycle would be late. It was not measured on real processes at the time. [core-long-queue-delays-the-lock](core-long-queue-delays-the-lock.md) has since measured it, and cut it to about 150.
No lock stands meanwhile, and only what was ordered no later than the verdict counts, so newer requests cannot prolong the wait.

An old log would be replayed differently, which disk format 18 prevents. No snapshot or signed bytes have another form.

## The attempt to break it

**By test, the first fix was incomplete.** It let the lock go ahead of all but 512 of the queue. Of 520 reservations that the commit had left enough for, the last were blocked again, the next cycle used their money, and they were refused.
That broke promise 12 and T10, and one member's long queue could do it to another's reservation. Putting off the attempt is the second fix.

**By reading,** the attempt cannot be put off for good. A reservation is left over only if an instruction is full or an answer is owed, so a receipt is due, and its block tries again.
The council asks again before it decides to wait, so a rest that is all refused or dropped holds nothing up. The test's second case shows that. A block with no effect cannot end the wait, so the audit sees the same attempt.
A lock that travels with an abort is never put off, so the cover of the third attempt is as safe as before.

A second reader tried the second fix, and found no fault in the code. PROMISES.md gave the cost for each 256 but not the most, and now gives both.

**By test:**

- The third case of `TestALongQueueGoesAheadOfTheNextLock` has a ledger say that all it was asked is blocked again, and a newer request too. The lock comes no later for it, and its deadline aborts it as usual.
- With 2 in place of 256, 1,500 random stories mixed reservations at both ledgers, cuts, balance checks, deadlines and late receipts. In a third of them, ledgers left out results or falsely said *blocked*.
  An attempt was put off 74 times. Every cycle settled, and with honest ledgers every request was answered. A second council was restored from a snapshot at every block, and agreed. That test needs the other constant, so it is not kept.

**By reading:**

- The queue and the lock cannot wait for each other. A reservation that holds up the lock waits only for a receipt, and one that waits for a verdict does not hold up the lock.
- Members cannot refill the queue as it drains, since no lock stands and a newer request does not count. An honest ledger blocks only what was ordered while the last cycle's locks stood, and each commit's queue is served before the next lock.
  To fill 600 queues takes 2.5 million requests, or about five minutes of signature checks, so the locks must first have stood that long.
- No deadline runs while the attempt is put off, and none is needed, since nothing is locked. A silent ledger stalls the cycle as it does by withholding the receipt of a commit, which promise 20 allows.
- A handover waits only for the receipts of its amendment. A halt stops the attempt but not the queue.
