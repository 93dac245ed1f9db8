# Which kind of delivery versus payment

## The problem

Two ledgers that do not trust each other must commit 12,000 legs together or not at all. No single party may
decide, and no ledger may release a lock on its own. The brief names the pattern (lock against a digest, one
certificate) but not how seven authorities come to exactly one certificate.

## Options

None of the first four was built: each fails a promise on paper, so there was nothing to measure.

| option | why not |
| --- | --- |
| Hashed time locks | A ledger's timer releases a lock. A party that is slow to claim loses one side of the trade. |
| One oracle with a commit key and an abort key | It can reveal both, and it decides alone. |
| One ledger decides for both | The other must trust it. |
| Each authority signs one verdict, once, with no log | Safe, since two quorums of five share an honest signer. But four commits and three aborts leave both short of five for ever, with the locks held. `model/` shows this deadlock. |
| **Two-phase commit, with a Byzantine-tolerant log as coordinator** | Chosen. The log picks the verdict, and authorities sign afterwards. A deadline is one more entry in the log, so it can only lose to a commit or beat it. |

## Choices inside it

**Five signatures, not a threshold signature.** Earlier measurements had five Ed25519 signatures checked in 0.25 ms
and threshold BLS in 1.1 ms. Separate signatures also need no joint key ceremony, and show who signed.

**Sign lists, not items.** A margin storm is 5,000 reservations, each with its own certificate. At 14 µs to sign and
34 µs to check (journal 05), that is 70 ms of signing at each authority and 850 ms of checking at each replica if
they are signed one by one. So a statement names a Merkle root, and a certificate is an item with its path. The same
device covers acknowledgements and receipts, and gives one rule for evidence: two roots for one number.

**Approval is not ordered.** The first design sketch has the authorities approve a digest and the log then number
the instruction, which reads as a round of ordering between the cut and the lock. But the netting is a function of
the log, so every honest authority gets the same instruction with the same number without asking. Its five
signatures are the approval. That only works if the machine runs *behind* the log and not inside it, since netting
takes too long for a consensus thread; so the log orders opaque entries and has no application hash. The price is
that a replica whose state has gone wrong is not stopped by the log. It finds out when its share contradicts its
group's quorum, and then exits.

**Receipts report changes, not shortages.** The sketch has the first lock carry every account's gross outflow,
and the receipt list the accounts that hold less. We send no such list. A receipt says how each account has changed
since the last one, apart from cycles, and the council keeps the sum. Differences, and not balances, because they
commute with commits that the council has decided and the ledger has not yet applied. With this, learning from a
refused lock and asking before the cut-off are one mechanism. The price is that the authorities learn every balance,
and not only the short ones. They already see every trade.

**One instruction stream, with the lock last.** In an instruction, reservations come first and the cycle's steps
last and together. So nothing can slip between the abort of the second attempt and the lock of the third, and a
receipt shows the funds exactly as the lock found them, which is how the council knows what cover is held.
